package org.tidewater.ledger.table;

import java.util.List;
import java.util.function.Consumer;
import org.tidewater.protocol.wire.ByteWriter;

/** A part of a ledger as it was at one moment, which any thread may write out later. */
@FunctionalInterface
public interface Frozen {
  void writeTo(ByteWriter out);

  /** For a part that is small enough to be written at once. */
  static Frozen copyOf(Consumer<ByteWriter> part) {
    ByteWriter copy = new ByteWriter();
    part.accept(copy);
    byte[] bytes = copy.toArray();
    return out -> out.writeRaw(bytes, 0, bytes.length);
  }

  static Frozen inOrder(Frozen... parts) {
    return out -> List.of(parts).forEach(part -> part.writeTo(out));
  }
}
