package org.tidewater.simulator.world;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tidewater.replica.port.HostId;

/** What a wire leads to. */
record Endpoint(
    BiConsumer<HostId, byte[]> receiver,
    BooleanSupplier listens,
    Consumer<HostId> onHangUp,
    Consumer<HostId> onRefusal) {}
