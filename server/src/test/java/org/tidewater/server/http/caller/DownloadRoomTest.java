package org.tidewater.server.http.caller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.ApiException;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.memory.MemoryBudget;

class DownloadRoomTest {
  private final List<String> broken = new ArrayList<>();
  private long nanos;
  private final MemoryBudget process = new MemoryBudget(64, 64);
  private long limitBytes = 100;
  private final DownloadRoom room = new DownloadRoom(() -> limitBytes, () -> nanos, process);

  @Test
  void frozenLedgersShareOneMemoryLimit() {
    DownloadRoom.Place first = enter("a", Rights.READER, 50);
    enter("b", Rights.READER, 50);
    assertRefused("c", Rights.READER, 50);
    enter("statement", Rights.READER, 0);

    room.leave(first);
    enter("c", Rights.READER, 50);
    assertThat(broken).isEmpty();
  }

  @Test
  void anOperatorBreaksOffNoMoreThanItMustAndIsNeverBrokenOff() {
    enter("statement", Rights.READER, 0);
    enter("a", Rights.TRADER, 40);
    enter("b", Rights.READER, 40);
    enter("backup", Rights.OPERATOR, 60);
    assertThat(broken).containsExactly("a");

    nanos += Duration.ofDays(1).toNanos();
    assertRefused("export", Rights.OPERATOR, 60);
    assertThat(broken).containsExactly("a");
  }

  @Test
  void aSlowReaderKeepsOthersOutForFiveMinutesAtMost() {
    enter("slow", Rights.READER, 101);
    nanos += Duration.ofMinutes(5).toNanos();
    assertRefused("next", Rights.READER, 101);

    nanos++;
    enter("next", Rights.READER, 101);
    assertThat(broken).containsExactly("slow");
  }

  @Test
  void aCopyBreaksOffOnlyWhatLeavesItNoRoom() {
    enter("statement", Rights.READER, 0);
    enter("a", Rights.READER, 40);
    room.makeWayForCopies(40);
    assertThat(broken).isEmpty();

    enter("b", Rights.OPERATOR, 40);
    room.makeWayForCopies(40);
    assertThat(broken).containsExactly("a");
  }

  @Test
  void filesThatFillTheHeapKeepOutAllButAnOperator() {
    MemoryBudget.Lease file = process.tryLease(MemoryBudget.Use.FILE, 32 << 20).orElseThrow();
    assertRefused("a", Rights.READER, 40);
    enter("statement", Rights.READER, 0);
    enter("backup", Rights.OPERATOR, 40);

    file.close();
    enter("a", Rights.READER, 40);
  }

  @Test
  void withNoLimitACopyOfAnyLedgerInTheProcessBreaksOffWhatTheHeapCannotHold() {
    limitBytes = Long.MAX_VALUE;
    use("own", 5, false);
    use("other", 5, false);
    enter("a", Rights.READER, 5 << 20);
    enter("b", Rights.READER, 5 << 20);
    use("own", 5, true);
    room.makeWayForCopies(5 << 20);
    assertThat(broken).isEmpty();

    use("other", 5, true);
    room.makeWayForCopies(5 << 20);
    assertThat(broken).containsExactly("a");
    assertRefused("c", Rights.READER, 5 << 20);
  }

  @Test
  void aSlowReaderWhoseRoomInTheHeapIsGivenAwayIsBrokenOff() {
    limitBytes = Long.MAX_VALUE;
    use("own", 10, false);
    enter("slow", Rights.READER, 10 << 20);
    assertRefused("next", Rights.READER, 10 << 20);

    nanos += Duration.ofMinutes(6).toNanos();
    enter("next", Rights.READER, 10 << 20);
    assertThat(broken).containsExactly("slow");
  }

  private void use(String ledger, long mib, boolean copying) {
    var _ = process.noteUse(new LedgerName(ledger), mib << 20, copying);
  }

  private void assertRefused(String client, Rights rights, long bytes) {
    assertThatThrownBy(() -> enter(client, rights, bytes)).isInstanceOf(ApiException.class);
  }

  private DownloadRoom.Place enter(String client, Rights rights, long bytes) {
    Caller caller =
        new Caller(
            null, new ClientId(client), rights, null, new Quota(RequestRoom.SHARED, Rights.TRADER));
    return room.enter(caller, bytes, () -> broken.add(client));
  }
}
