package org.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
  void theNextProcessReadsAllButALineThatIsTorn(@TempDir Path home) throws IOException {
    Path file = Files.createDirectory(home.resolve("known")).resolve("host.marks");
    Marks marks = new Marks(home, new HostId("host"));
    assertThat(marks.read()).isEmpty();
    Position first = new Position(3, 40);
    Position second = new Position(5, 600);

    marks.keepIfDue(List.of(replica(ALDER, first), replica(BIRCH, second)), 0);
    marks.finish();

    assertThat(marks.read()).isEqualTo(Map.of(ALDER, first, BIRCH, second));
    Files.writeString(file, Files.readString(file).replace("00\n", "\0\0\0"));
    assertThat(marks.read()).isEqualTo(Map.of(ALDER, first));
  }

  private static Replica replica(LedgerName name, Position mark) {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, _) -> method.getName().equals("name") ? name : mark);
  }
}
