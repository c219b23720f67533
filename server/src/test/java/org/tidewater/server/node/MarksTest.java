package org.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;

class MarksTest {
  private static final LedgerName ALDER = new LedgerName("alder");
  private static final LedgerName BIRCH = new LedgerName("birch-2");

  @Test
  void theNextProcessReadsEachMarkAsOfTheLastTurnButALineThatIsTorn(@TempDir Path home)
      throws IOException {
    HostId host = new HostId("host");
    Position first = new Position(3, 40);
    Position second = new Position(5, 600);
    AtomicReference<Position> moving = new AtomicReference<>(new Position(4, 99_999));
    try (Marks marks = new Marks(home, host)) {
      assertThat(marks.read()).isEmpty();
      marks.begin(List.of(replica(ALDER, () -> first), replica(BIRCH, moving::get)));
      marks.keep();
      moving.set(second);
      marks.keep();

      assertThat(new Marks(home, host).read()).isEqualTo(Map.of(ALDER, first, BIRCH, second));
    }
    Path file = home.resolve("known/host.marks");
    Files.writeString(file, Files.readString(file).replace("600", "6\0\0"));
    assertThat(new Marks(home, host).read()).isEqualTo(Map.of(ALDER, first));
  }

  private static Replica replica(LedgerName name, Supplier<Position> mark) {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, _) -> method.getName().equals("name") ? name : mark.get());
  }
}
