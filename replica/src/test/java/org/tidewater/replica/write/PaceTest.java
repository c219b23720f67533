package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.replica.port.Clock;

class PaceTest {
  @Test
  void steadyMessagesGetOneEntryABeatAfterAShortBurst() {
    assertThat(entriesInThreeSeconds(near(), 1, false)).isEqualTo(3_000 / 16 + 8);
  }

  @Test
  void aClientAloneIsNeverHeldBack() {
    assertThat(entriesInThreeSeconds(near(), 0, false)).isEqualTo(3_000);
  }

  @Test
  void thePaceDoesNotLimitHowMuchALedgerCarries() {
    assertThat(entriesInThreeSeconds(near(), 5_000, false)).isEqualTo(3_000);
    assertThat(entriesInThreeSeconds(near(), 1, true)).isEqualTo(3_000);
  }

  @Test
  void anEntryInFlightDelaysTheNextByOneBeatAtMost() {
    Pace pace = near();
    pace.proposed(0, false, 3_001);

    assertThat(pace.dueMillis(1, 0, 3_002)).isEqualTo(3_008);
    assertThat(pace.dueMillis(8, 5_000, 3_002)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aLeaderFarFromItsFollowersWaitsLess() {
    assertThat(
            entriesInThreeSeconds(
                new Pace(Pace.Place.HUB, 2, () -> 20, new Tempo(() -> 0)), 1, false))
        .isEqualTo(3_000 / 4 + 7);
  }

  @ParameterizedTest
  @CsvSource({"2, 65", "3, 65", "4, 55", "6, 35"})
  void aBusyLeafHoldsWorkFromWhenItCameAndNapsMeanwhile(int depth, int holdMillis) {
    Pace pace = new Pace(Pace.Place.LEAF, depth, () -> 1, new Tempo(() -> 0));
    for (int entry = 0; entry < 70; entry++) {
      pace.proposed(1, false, 3_000);
    }

    assertThat(pace.napUntilMillis(Long.MAX_VALUE)).isZero();
    assertThat(pace.dueMillis(0, 1, 3_100)).isEqualTo(3_100 + holdMillis);
    assertThat(pace.napUntilMillis(3_100)).isEqualTo(3_100 + holdMillis);
    assertThat(pace.heldUntilMillis(1, 3_100)).isEqualTo(3_100 + holdMillis);
    assertThat(pace.heldUntilMillis(256, 3_100)).as("plenty").isZero();
    assertThat(pace.heldUntilMillis(1, Long.MAX_VALUE)).as("nothing is queued").isZero();
  }

  @Test
  void aLeafWithAFewEntriesASecondNeverWaits() {
    Pace pace = new Pace(Pace.Place.LEAF, 3, () -> 1, new Tempo(() -> 0));
    for (long nowMillis = 3_000; nowMillis < 60_000; nowMillis += 130) {
      assertThat(pace.dueMillis(0, 1, nowMillis)).isLessThanOrEqualTo(nowMillis);
      pace.proposed(1, false, nowMillis);
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyPlaceHasABeatWhenItIsFarFromItsFollowers(Pace.Place place) {
    assertThat(entriesInThreeSeconds(new Pace(place, 6, () -> 20, new Tempo(() -> 0)), 1, false))
        .isBetween(90, 3_000);
  }

  @ParameterizedTest
  @CsvSource({"2, 75", "20, 150"})
  void smallLedgersKeepToOneBeatOnlyWhileTheirHostIsBusy(int gapMillis, int turnsWithEntries) {
    Tempo host = new Tempo(() -> 79);
    Pace[] paces = new Pace[100];
    Arrays.setAll(paces, _ -> new Pace(Pace.Place.SHARED_LEAF, 3, () -> 1, host));
    Map<Pace, Long> queued = new LinkedHashMap<>();
    Set<Long> turns = new HashSet<>();
    for (long now = 3_000; now < 7_000; now++) {
      if (now % gapMillis == 0) {
        queued.putIfAbsent(paces[(int) (now / gapMillis % paces.length)], now);
      }
      for (Pace pace : List.copyOf(queued.keySet())) {
        if (now >= pace.dueMillis(0, 1, queued.getOrDefault(pace, now))) {
          pace.proposed(1, false, now);
          queued.remove(pace);
          turns.add(now);
        }
      }
    }

    assertThat(turns).filteredOn(at -> at >= 4_000).hasSize(turnsWithEntries);
  }

  @ParameterizedTest
  @CsvSource({
    "LEAF, 20, 43, 16",
    "LEAF, 20, 55, 32",
    "LEAF, 20, 67, 65",
    "LEAF, 20, 73, 91",
    "LEAF, 20, 79, 130",
    "LEAF, 20, 100, 130",
    "HUB, 20, 43, 4",
    "HUB, 20, 67, 16",
    "HUB, 20, 100, 32",
    "HUB, 1, 43, 16",
    "HUB, 1, 67, 16",
    "HUB, 1, 79, 32",
    "ROOT, 20, 100, 5",
    "ROOT, 1, 100, 5",
    "FUND_PARENT, 1, 100, 20",
    "LEAF, 1, 100, 65"
  })
  void aDistantLeaderHurriesOnlyAsFarAsItsMachineHasRoom(
      Pace.Place place, int distanceMillis, int busyPercent, int holdMillis) {
    Pace pace = new Pace(place, 3, () -> distanceMillis, new Tempo(() -> busyPercent));
    for (int entry = 0; entry < 70; entry++) {
      pace.proposed(1, false, 3_200);
    }

    assertThat(pace.dueMillis(0, 1, 3_200)).isEqualTo(3_200 + holdMillis);
  }

  @Test
  void aLongerBeatFreesNoBurst() {
    int[] busyPercent = {0};
    Pace pace = new Pace(Pace.Place.LEAF, 3, () -> 20, new Tempo(() -> busyPercent[0]));
    for (int entry = 0; entry < 70; entry++) {
      pace.proposed(1, false, 3_000);
    }

    busyPercent[0] = 79;
    pace.proposed(1, false, 3_000);

    assertThat(pace.dueMillis(0, 1, 3_000)).isEqualTo(3_130);
  }

  @ParameterizedTest
  @CsvSource({"0, 3, 12", "55, 3, 12", "67, 5, 20", "79, 10, 40", "91, 20, 80", "100, 20, 80"})
  void aSharedBeatIsShortWhileTheMachineHasRoom(int fullPercent, int hubMillis, int leafMillis) {
    Tempo host = new Tempo(() -> fullPercent);
    Pace leaf = busyLeaf(host);
    Pace hub = new Pace(Pace.Place.SHARED_HUB, 2, () -> 1, host);

    assertThat(leaf.dueMillis(0, 1, 2_400)).isEqualTo(2_400 + leafMillis);
    assertThat(hub.dueMillis(0, 1, 2_400)).isEqualTo(2_400 + hubMillis);
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 12", "80, 0, 40", "80, 70, 12", "900, 0, 80"})
  void aSharedBeatIsAtLeastHalfOfACommitApartFromItsDistance(
      int commitMillis, int distanceMillis, int beatMillis) {
    Tempo host = new Tempo(() -> 0);
    Pace timed = new Pace(Pace.Place.SHARED_LEAF, 3, () -> distanceMillis, host);
    for (int entry = 0; entry < 1_000; entry++) {
      timed.committed(commitMillis);
    }

    assertThat(busyLeaf(host).dueMillis(0, 1, 2_400)).isEqualTo(2_400 + beatMillis);
  }

  @Test
  void aHeartbeatWaitsOnlyForAPartOfALongBeat() {
    Pace pace = busyLeaf(new Tempo(() -> 100));

    assertThat(pace.onBeat(2_401, 2_400)).isEqualTo(2_480);
    assertThat(pace.onBeatOrPart(2_401, 2_400)).isEqualTo(2_440);
  }

  @Test
  void aBookmarkFollowsEachBeatOnceMostEntriesHaveCommitted() {
    Pace pace = busyLeaf(new Tempo(() -> 79));
    for (int entry = 0; entry < 1_000; entry++) {
      pace.committed(entry % 10 == 0 ? 30 : 7);
    }

    long first = pace.nextBookmarkMillis(2_420);
    assertThat(first - 2_440).isBetween(7L, 8L);
    assertThat(pace.nextBookmarkMillis(first)).isEqualTo(first + 40);
  }

  @Test
  void localWorkMovesNoBookmarkHoweverFullItMakesTheMachine() {
    Pace pace = new Pace(Pace.Place.SHARED_LEAF, 3, () -> 1, new Tempo(() -> 100));
    for (int entry = 0; entry < 1_000; entry++) {
      pace.proposed(0, false, 2_400);
    }

    assertThat(pace.nextBookmarkMillis(2_400)).isEqualTo(2_450);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "100, 0", "0, 900"})
  void oneFirmsHostShowsNeitherItsLoadNorItsCommits(int percent, int commitMillis) {
    Tempo host = Tempo.of(7, new Loaded(percent, percent));
    Pace pace = busyLeaf(host);
    for (int entry = 0; entry < 1_000; entry++) {
      pace.committed(commitMillis);
    }
    pace.proposed(1, false, 2_400);

    assertThat(pace.dueMillis(0, 1, 2_400)).isEqualTo(2_440);
    assertThat(pace.nextBookmarkMillis(2_400)).isEqualTo(2_450);
    assertThat(host.napUntilMillis(2_400)).isZero();
    assertThat(host.slackMillis()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"7, 10", "8, 80"})
  void onlyAPackedHostFollowsItsOwnThread(int ledgers, int beatMillis) {
    Tempo host = Tempo.of(ledgers, new Loaded(0, 100));
    Pace distant = new Pace(Pace.Place.SHARED_LEAF, 3, () -> 20, host);
    for (int entry = 0; entry < 100; entry++) {
      distant.proposed(1, false, 2_400);
    }

    assertThat(distant.dueMillis(0, 1, 2_400)).isEqualTo(2_400 + beatMillis);
  }

  private record Loaded(int busyPercent, int fullPercent) implements Clock {
    @Override
    public long monotonicMillis() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }

  @ParameterizedTest
  @CsvSource({"79, 0", "85, 2401", "100, 2402"})
  void onlyALoopOnAFullMachineLeavesInputUnread(int fullPercent, long untilMillis) {
    assertThat(new Tempo(() -> fullPercent).napUntilMillis(2_400)).isEqualTo(untilMillis);
  }

  @ParameterizedTest
  @CsvSource({"79, 0", "85, 60", "100, 150"})
  void onlyAHostOnAFullMachineWaitsLongerForAnswers(int fullPercent, int slackMillis) {
    Tempo host = new Tempo(() -> fullPercent);
    var _ = busyLeaf(host);

    assertThat(host.slackMillis()).isEqualTo(slackMillis);
  }

  private static Pace busyLeaf(Tempo host) {
    Pace pace = new Pace(Pace.Place.SHARED_LEAF, 3, () -> 1, host);
    for (int entry = 0; entry < 100; entry++) {
      pace.proposed(1, false, 2_400);
    }
    return pace;
  }

  private static Pace near() {
    return new Pace(Pace.Place.HUB, 2, () -> 1, new Tempo(() -> 0));
  }

  private static int entriesInThreeSeconds(Pace pace, int messages, boolean full) {
    int entries = 0;
    for (long nowMillis = 3_000; nowMillis < 6_000; nowMillis++) {
      if (nowMillis >= pace.dueMillis(0, messages, nowMillis)) {
        pace.proposed(messages, full, nowMillis);
        entries++;
      }
    }
    return entries;
  }
}
