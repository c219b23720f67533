package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** Disks go back to before an upgrade. Replicas that place no bookmarks stand in for 0.4.0. */
class EarlierReleaseLossTest extends KeptNetwork {
  private final List<Machine> group = rig.group(SELLER);

  @Test
  void aLossThatTheEarlierReleaseAcceptedDoesNotHaltTheNextUpgrade() {
    acceptLossWithNoBookmarks(() -> open(SELLER, "given-up"));
    upgrade();

    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
    assertThat(isDrained()).isTrue();
    assertReads(SELLER, "since");
  }

  @Test
  void theUpgradeDrainsALedgerThatLostARestrictionWithIt() {
    acceptLossWithNoBookmarks(
        () -> rig.commit(rig.leader(SELLER), new Command.RequireTotals(true, Revision.ANY)));
    upgrade();

    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
    assertThat(isDrained()).isTrue();
  }

  @Test
  void workThatFollowedTheLossIsNotGivenUpWithIt() {
    acceptLossWithNoBookmarks(() -> open(SELLER, "given-up"));
    upgrade();
    resume();
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    emptyKeeper();
    rollBack.run();

    await(SELLER, State.HALTED);
  }

  private void acceptLossWithNoBookmarks(Runnable lostWork) {
    Runnable rollBack = snapshot(SELLER);
    lostWork.run();
    rig.leader(SELLER).kill();
    rig.run(8_000);
    emptyKeeper();
    for (Machine machine : group) {
      ReplicaConfig earlier = machine.config.replicas().getFirst().bookmarkedWith(null);
      machine.config = new HostConfig(machine.config.id(), List.of(earlier), Rig.SMALL);
    }
    rollBack.run();
    await(SELLER, State.HALTED);
    rig.runUntil(() -> rig.leader(SELLER).replica().acceptLoss());
    open(SELLER, "since");
    resume();
  }

  private void resume() {
    Machine leader = rig.leader(SELLER);
    Revision revision = leader.replica().inspect().closures().of(null).revision();
    rig.commit(leader, new Command.Restrict(null, false, revision));
  }

  private void upgrade() {
    group.forEach(machine -> machine.placeBookmarks("seller"));
    restart(SELLER);
    rig.run(5_000);
  }

  private boolean isDrained() {
    return rig.leader(SELLER).replica().inspect().closures().isDraining();
  }
}
