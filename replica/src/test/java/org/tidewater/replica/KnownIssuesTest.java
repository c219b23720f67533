package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.replica.answer.Answer;

/** Each shows one of the known issues. Its name is that of its file in the journal. */
class KnownIssuesTest {
  /** The rig closes no connection, so the dead replica is only silent. See {@link PactTest}. */
  @Test
  @ExpectedToFail(value = "restart-stops-ledger", withExceptions = AssertionError.class)
  void twoOfThreeServeAfterOneOfThemRestarts() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> followers = rig.followers(Rig.CSD);
    followers.getFirst().kill();
    Orders.write(rig, leader, "kept", 1);

    followers.getLast().restartWith(followers.getLast().disk);
    rig.run(30_000);

    assertThat(rig.submit(leader, Orders.open("later"))).isInstanceOf(Answer.Ok.class);
  }

  @Test
  @ExpectedToFail(value = "quiet-restart-stops-timers", withExceptions = AssertionError.class)
  void timersGoOnAfterALongOutageThoughNoNeighbourAnswers() {
    Rig rig = Orders.funded(Rig.network(1));
    Orders.expectInVain(rig, Rig.SELLER, "due", 150_000);
    Stream.of(Rig.CSD, Rig.RESERVE, Rig.SELLER)
        .forEach(name -> rig.group(name).forEach(Machine::kill));
    rig.run(100_000);
    long restartMillis = rig.wallMillis();
    rig.group(Rig.SELLER).forEach(Machine::start);
    rig.run(60_000);

    assertThat(rig.leader(Rig.SELLER).replica().inspect().nowMillis()).isGreaterThan(restartMillis);
  }

  @Test
  @ExpectedToFail(value = "clocks-stay-ahead", withExceptions = AssertionError.class)
  void rootsThatStartedWithAllTheirClocksAheadHaveTheRightTimeOnceTheyDo() {
    Rig rig = Orders.funded(Rig.network(1));
    List<Machine> roots =
        Stream.concat(rig.group(Rig.CSD).stream(), rig.group(Rig.RESERVE).stream()).toList();
    for (Machine machine : roots) {
      machine.clockErrorMillis = 3_600_000;
      machine.restartWith(machine.disk);
    }
    rig.run(5_000);
    roots.forEach(machine -> machine.clockErrorMillis = 0);
    rig.run(30_000);

    assertThat(rig.leader(Rig.RESERVE).replica().inspect().nowMillis())
        .isLessThanOrEqualTo(rig.wallMillis());
  }

  @Test
  @ExpectedToFail(value = "restart-needs-parents", withExceptions = AssertionError.class)
  void aGroupThatRestartsWholeServesWhileAParentIsDown() {
    Rig rig = Orders.funded(Rig.network(1));
    rig.run(2_000);
    rig.group(Rig.CSD).forEach(Machine::kill);

    rig.group(Rig.SELLER).forEach(machine -> machine.restartWith(machine.disk));
    rig.run(30_000);

    assertThat(rig.submit(rig.group(Rig.SELLER).getFirst(), Orders.open("later")))
        .isInstanceOf(Answer.Ok.class);
  }
}
