package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;

/** What bears a group's clocks out when it restarts whole, and no parent answers. */
class RestartTimeTest {
  private static final long HOUR = 3_600_000;

  private final Rig rig = Orders.funded(Rig.network(1));
  private final List<Machine> group = rig.group(Rig.SELLER);

  @Test
  void aQuietLedgersTimersGoOnAfterItRestartsWithItsParentsDown() {
    Orders.expectInVain(rig, Rig.SELLER, "due", 150_000);
    rig.run(100_000);
    long restartMillis = rig.wallMillis();
    killRoots();
    group.forEach(machine -> machine.restartWith(machine.disk));
    rig.run(60_000);

    assertThat(logMillis(Rig.SELLER)).isGreaterThan(restartMillis);
  }

  @Test
  void theyDoUnderALeaderThatHadBeenDownForLonger() {
    Orders.expectInVain(rig, Rig.SELLER, "due", 150_000);
    rig.run(2_000);
    Machine away = rig.leader(Rig.SELLER);
    away.kill();
    rig.run(100_000);
    long restartMillis = rig.wallMillis();
    killRoots();
    group.forEach(machine -> machine.restartWith(machine.disk));
    rig.run(60_000);

    assertThat(rig.leader(Rig.SELLER)).isEqualTo(away);
    assertThat(logMillis(Rig.SELLER)).isGreaterThan(restartMillis);
  }

  @Test
  void theyDoThroughRestartsThatComeTooFastToNoteTheTime() {
    Orders.expectInVain(rig, Rig.SELLER, "due", 150_000);
    rig.run(100_000);
    killRoots();
    for (int restarts = 0; restarts < 20; restarts++) {
      group.forEach(machine -> machine.restartWith(machine.disk));
      rig.run(500);
    }
    long restartMillis = rig.wallMillis();
    rig.run(50_000);

    assertThat(logMillis(Rig.SELLER)).isGreaterThan(restartMillis);
  }

  @Test
  void aQuietLedgerThatRestartsWithItsClocksAheadStillTakesNoLeap() {
    Orders.expectInVain(rig, Rig.SELLER, "due", HOUR / 2);
    rig.run(100_000);
    killRoots();
    for (int restarts = 0; restarts < 2; restarts++) {
      for (Machine machine : group) {
        machine.clockErrorMillis = HOUR;
        machine.restartWith(machine.disk);
      }
      rig.run(30_000);
    }

    assertThat(logMillis(Rig.SELLER)).isLessThan(rig.wallMillis());
  }

  @Test
  void aChildThatOnlyADetourReachesBearsTheTimeOut() {
    rig.run(5_000);
    killRoots();
    rig.run(120_000);
    long startMillis = rig.wallMillis();
    Machine cutOff = rig.group(Rig.RESERVE).getFirst();
    rig.drop = frame -> frame.touches(cutOff) && !frame.from().ledger().equals(frame.to().ledger());
    rig.group(Rig.RESERVE).forEach(Machine::start);
    assertThat(rig.leader(Rig.RESERVE)).isEqualTo(cutOff);
    rig.run(3_000);

    assertThat(logMillis(Rig.RESERVE)).isGreaterThan(startMillis);
  }

  private void killRoots() {
    rig.group(Rig.CSD).forEach(Machine::kill);
    rig.group(Rig.RESERVE).forEach(Machine::kill);
  }

  private long logMillis(LedgerName ledger) {
    return rig.leader(ledger).replica().inspect().nowMillis();
  }
}
