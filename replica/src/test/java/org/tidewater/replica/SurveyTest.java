package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.store.DiskSurvey;

/** Whether two disks that name no owner can be of one group. */
class SurveyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void oneGroupsDisksAgreeWhateverBefellThemAndWheneverTheyWereCopied(long seed)
      throws IOException {
    Rig rig = new Rig(seed, 3, Rig.SMALL, Rig.CSD).settled();
    List<DiskSurvey> surveys = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      Machine victim =
          rig.random.nextBoolean() ? rig.leader(Rig.CSD) : rig.followers(Rig.CSD).getFirst();
      rig.drop = frame -> frame.touches(victim);
      victim.replica().submit(List.of(new Command.Open(new AccountPath("lost/" + round))), _ -> {});
      rig.run(4_000);
      write(rig, "round" + round, rig.random.nextInt(150), victim);
      for (Machine machine : rig.group(Rig.CSD)) {
        surveys.add(survey(machine));
      }
      rig.drop = _ -> false;
      if (rig.random.nextBoolean()) {
        victim.restartWith(rig.random.nextBoolean() ? victim.disk : new MemoryDisk());
      }
      rig.run(8_000);
    }

    for (DiskSurvey one : surveys) {
      assertThat(surveys).noneMatch(other -> one.contradicts(other, Rig.CSD));
    }
  }

  @Test
  void anotherGroupsDiskIsToldApartLongAfterItsSnapshotHasPassedThisLog() throws IOException {
    assertThat(afterAnElection("real", 20).contradicts(afterAnElection("test", 1_000), Rig.CSD))
        .isTrue();
  }

  @Test
  void ifThisGroupHasHadOnlyOneLeaderItIsSeenToBeOutOfReach() throws IOException {
    Rig real = Rig.alone(3);
    write(real, "real", 20, null);
    Rig test = Rig.alone(3);
    write(test, "test", 1_000, null);

    assertThat(
            survey(real.leader(Rig.CSD))
                .endsBeforeSnapshotOf(survey(test.leader(Rig.CSD)), Rig.CSD))
        .isTrue();
  }

  private static DiskSurvey afterAnElection(String name, int writes) throws IOException {
    Rig rig = Rig.alone(3);
    write(rig, name, writes, null);
    rig.leader(Rig.CSD).kill();
    rig.run(4_000);
    write(rig, name + "-later", 5, null);
    return survey(rig.leader(Rig.CSD));
  }

  private static void write(Rig rig, String name, int count, Machine avoided) {
    Machine any =
        rig.group(Rig.CSD).stream()
            .filter(each -> each.isRunning() && !each.equals(avoided))
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < count; i++) {
      var _ = Rig.valueOf(rig.submit(any, new Command.Open(new AccountPath(name + "/" + i))));
    }
  }

  private static DiskSurvey survey(Machine machine) throws IOException {
    return DiskSurvey.of(machine.disk, List.of(Rig.CSD));
  }
}
