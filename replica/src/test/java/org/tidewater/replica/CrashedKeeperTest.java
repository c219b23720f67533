package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.Tuning;

/** A keeper that has crashed is sent only the entries that it lacks, if its files are sound. */
class CrashedKeeperTest extends KeptNetwork {
  private static final Tuning LONG_TAIL = new Tuning(65_536, 262_144, 8_192, 200);

  CrashedKeeperTest() {
    super(new Rig(1, 3, LONG_TAIL, ALL.toArray(LedgerName[]::new)).startAnewWithKeeper(false));
  }

  private List<byte[]> lastSegment() {
    return keeper.vault.of(SELLER, "log").getLast();
  }

  private void restartKeeper() {
    keeper.start();
    await(SELLER, State.COVERED);
  }

  @Test
  void itNeedsNoBaseAndThenProvesARecovery() {
    open(SELLER, "before");
    keeper.kill();
    lastSegment().clear();
    open(SELLER, "meanwhile");
    keeper.takesNoParts = true;

    restartKeeper();

    open(SELLER, "after");
    wipe(SELLER);
    keeper.takesNoParts = false;
    assertHas(SELLER, "before", "meanwhile", "after");
  }

  @Test
  void norLongAfterItBeganWithAnEmptyDisk() {
    rig.run(21_000);
    keeper.kill();
    for (int account = 0; account < 300; account++) {
      open(SELLER, "meanwhile" + account);
    }
    keeper.takesNoParts = true;

    restartKeeper();

    assertReads(SELLER, "meanwhile299");
  }

  @Test
  void norAfterASecondCrash() {
    keeper.takesNoParts = true;
    for (String account : List.of("first", "second")) {
      keeper.kill();
      open(SELLER, account);
      restartKeeper();
    }

    wipe(SELLER);
    keeper.takesNoParts = false;
    assertHas(SELLER, "first", "second");
  }

  @Test
  void norIfTheLeaderChangedWhileItWasAway() {
    keeper.kill();
    open(SELLER, "meanwhile");
    Machine old = rig.leader(SELLER);
    old.kill();
    open(SELLER, "later");
    old.start();
    rig.run(12_000);
    keeper.takesNoParts = true;

    restartKeeper();

    assertReads(SELLER, "meanwhile", "later");
  }

  @Test
  void aHoleThatAPowerCutLeftIsNotBuiltOn() {
    open(SELLER, "torn");
    open(SELLER, "whole");
    rig.run(500);
    keeper.kill();
    keeper.vault.rotten.add(lastSegment().get(lastSegment().size() - 2));
    open(SELLER, "meanwhile");

    restartKeeper();

    assertThat(keeper.vault.of(SELLER, "log").stream().flatMap(List::stream))
        .noneMatch(keeper.vault.rotten::contains);
  }
}
