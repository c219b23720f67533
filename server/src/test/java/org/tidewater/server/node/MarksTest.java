package org.tidewater.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.HostId;

class MarksTest {
  private static final LedgerName ALDER = new LedgerName("alder");
  private static final LedgerName BIRCH = new LedgerName("birch-2");

  @Test
  void theNextProcessReadsEachMarkAsOfTheLastTurnButALineThatIsTorn(@TempDir Path home)
      throws IOException {
    HostId host = new HostId("host");
    Position first = mark(3, 40);
    Position second = mark(5, 600);
    AtomicReference<Position> moving = new AtomicReference<>(mark(4, 99_999));
    try (Marks marks = new Marks(home, host)) {
      assertThat(marks.read()).isEmpty();
      marks.begin(List.of(replica(ALDER, () -> first), replica(BIRCH, moving::get)));
      marks.keep();
      moving.set(second);
      marks.note(1);
      marks.keep();

      assertThat(new Marks(home, host).read()).isEqualTo(Map.of(ALDER, first, BIRCH, second));
    }
    Path file = home.resolve("known/host.marks");
    Files.writeString(file, Files.readString(file).replace("600", "6\0\0"));
    assertThat(new Marks(home, host).read()).isEqualTo(Map.of(ALDER, first));
  }

  @Test
  void aMarkWithARottenDigitIsNotBelieved(@TempDir Path home) throws IOException {
    try (Marks marks = new Marks(home, new HostId("host"))) {
      marks.begin(List.of(replica(ALDER, () -> mark(3, 40))));
      Path file = home.resolve("known/host.marks");
      Files.writeString(file, Files.readString(file).replace(" 40 ", " 50 "));

      assertThat(marks.read()).isEmpty();
    }
  }

  @Test
  void eachMoveIsSyncedWithinASecondAndNothingElseIs(@TempDir Path home) throws IOException {
    List<Runnable> jobs = new ArrayList<>();
    Background background = (work, completion) -> jobs.addAll(List.of(work, completion));
    AtomicReference<Position> moving = new AtomicReference<>(mark(0, 0));
    try (Marks marks = new Marks(home, new HostId("host"))) {
      marks.begin(List.of(replica(ALDER, moving::get)));
      for (int index = 1; index <= 2; index++) {
        moving.set(mark(1, index));
        marks.note(0);
        marks.keep();
        marks.sync(background, index);
      }
      assertThat(jobs).as("one sync, begun at once").hasSize(2);
      jobs.forEach(Runnable::run);
      jobs.clear();

      assertThat(marks.sync(background, 3)).isEqualTo(1_001);
      assertThat(jobs).isEmpty();
      marks.sync(background, 1_001);
      assertThat(jobs).as("another, for the move that came during it").hasSize(2);
      jobs.forEach(Runnable::run);
      jobs.clear();

      assertThat(marks.sync(background, 9_000)).isEqualTo(Long.MAX_VALUE);
      assertThat(jobs).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"   \n", "\n=7fffffffffffffff   \n"})
  void aMarkOfAnEarlierReleaseIsRead(String fingerprint, @TempDir Path home) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update("alder 3 40".getBytes(ISO_8859_1));
    Files.writeString(
        Files.createDirectory(home.resolve("known")).resolve("host.marks"),
        "alder 3 40 " + checksum.getValue() + fingerprint);

    assertThat(new Marks(home, new HostId("host")).read())
        .isEqualTo(Map.of(ALDER, new Position(3, 40)));
  }

  @Test
  void theLastReleaseStillFindsItsLineInAMarkOfThisOne(@TempDir Path home) throws IOException {
    try (Marks marks = new Marks(home, new HostId("host"))) {
      marks.begin(List.of(replica(ALDER, () -> mark(3, 40))));
    }

    assertThat(home.resolve("known/host.marks")).content().containsPattern("^alder 3 40 \\d+ *\n");
  }

  private static Position mark(int term, long index) {
    return new Position(term, index);
  }

  private static Replica replica(LedgerName name, Supplier<Position> mark) {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, _) -> method.getName().equals("name") ? name : mark.get());
  }
}
