package org.tidewater.cli.leave;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.leave.BareNetwork.MAIN;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.leave.LedgerAccess.Position;
import org.tidewater.cli.leave.LedgerAccess.Posting;
import org.tidewater.cli.local.Polling;
import org.tidewater.network.holding.Instruments;
import org.tidewater.protocol.value.Asset;

/** The command's own steps, against real ledgers whose every message the test can see. */
class LeavingTest {
  private static final Asset SHARES = Instruments.isin(1);
  private static final Asset CASH = Instruments.CURRENCY;
  private static final List<Asset> ASSETS = List.of(SHARES, Instruments.isin(2), CASH);
  private static final long TOTAL = 10_000_000;
  private static final Polling PATIENCE = new Polling(Duration.ofMinutes(1), Duration.ZERO);

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** What else happens between a crash and the next run. */
  enum Meanwhile {
    NOTHING,
    /** Every write of the run that crashed arrives once more, at some step of the next. */
    LATE_COPIES,
    GOING_BACK
  }

  /** An institution with its totals split unevenly among some accounts. */
  private static final class House {
    final BareNetwork net;
    final LedgerAccess old;
    final LedgerAccess next;
    final List<Position> before;
    private int runs;

    House(int accounts) throws IOException {
      this(accounts, new BareNetwork());
    }

    House(int accounts, BareNetwork net) throws IOException {
      this.net = net;
      old = net.books("old", "operator");
      next = net.books("new", "operator");
      ASSETS.forEach(asset -> net.fund(asset, TOTAL));
      List<String> names = IntStream.range(0, accounts).mapToObj(at -> "fund/" + at).toList();
      old.open(names);
      Random amounts = new Random(accounts);
      for (String name : names) {
        ASSETS.forEach(asset -> move(old, MAIN, name, asset, 1 + amounts.nextInt(3_000)));
      }
      old.open(List.of("empty"));
      before = old.holdings(null).positions();
    }

    void move(LedgerAccess at, String from, String to, Asset asset, long units) {
      String reference = "by-hand-" + net.nowMillis;
      at.move(List.of(MoveRequest.of(reference, from, to, asset, units)))
          .forEach(ItemResult::orThrow);
    }

    void owe(boolean isOwed) {
      if (isOwed) {
        list("old", CorporateAction.Status.DUE, "100");
      }
    }

    void list(String ledger, CorporateAction.Status status, String position) {
      String soon = net.now().plusSeconds(600).toString();
      var terms =
          new CorporateAction.Terms(
              "div-1",
              CorporateAction.Type.DIVIDEND,
              SHARES.code(),
              CASH.code(),
              "1",
              soon,
              soon,
              null,
              null);
      net.actions.put(
          ledger,
          List.of(
              new CorporateAction(
                  terms, status, false, null, position, null, null, null, null, null, null)));
    }

    List<String> leave() throws IOException {
      return new Leaving(old, next, "run" + runs++, net::now, PATIENCE, _ -> {}).carryOut();
    }

    void leaveWhileCutOff() {
      net.cutOffUntilMillis = Long.MAX_VALUE;
      Polling none = new Polling(Duration.ZERO);
      assertThatThrownBy(new Leaving(old, next, "cut", net::now, none, _ -> {})::carryOut)
          .hasMessageContaining("3 of the transfers have yet to end");
    }

    /** Does that once, just before the step of this number. */
    void atStep(int number, Runnable event) {
      int[] left = {number};
      net.atEachStep =
          () -> {
            if (left[0]-- == 0) {
              event.run();
            }
          };
    }

    boolean crashesAt(int step) throws IOException {
      atStep(
          step,
          () -> {
            throw new Crash();
          });
      try {
        assertThat(leave()).isEmpty();
        return false;
      } catch (Crash _) {
        return true;
      } finally {
        net.atEachStep = () -> {};
      }
    }

    void assertMoved() throws IOException {
      assertThat(next.holdings(null).positions()).isEqualTo(before);
      assertThat(next.holdings("empty").accounts()).hasSize(1);
      assertThat(old.holdings(null).positions()).isEmpty();
      for (String parent : List.of("new-custodian", "new-bank")) {
        assertThat(net.books(parent, "operator").postings("@new"))
            .as("what " + parent + " has seen")
            .map(one -> one.amount().unscaledValue().longValue())
            .containsOnly(TOTAL)
            .hasSize(parent.equals("new-bank") ? 1 : 2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSplitsOfTheSameTotalsSendTheSameBytesAtTheSameTimes(boolean isOwed) throws IOException {
    List<String> few = heardOutside(2, isOwed);

    assertThat(heardOutside(2_500, isOwed)).isEqualTo(few);
    assertThat(few).filteredOn(line -> line.contains("old-custodian>old Settled ")).hasSize(2);
    assertThat(few).filteredOn(line -> line.contains("new-bank>new Settled ")).hasSize(1);
    assertThat(few).anyMatch(line -> line.contains("asks"));
  }

  /**
   * No other ledger knows when the command was started. So both runs are begun such that their
   * first word outside falls at one moment, which a trial run finds.
   */
  private static List<String> heardOutside(int accounts, boolean isOwed) throws IOException {
    long firstWordMillis = new BareNetwork().nowMillis + 60_000;
    House trial = new House(accounts);
    trial.owe(isOwed);
    long startMillis = trial.net.nowMillis;
    long[] instructedMillis = {0};
    int sent = trial.net.copies.size() + trial.before.size();
    trial.net.atEachStep =
        () -> {
          if (instructedMillis[0] == 0 && trial.net.copies.size() > sent) {
            instructedMillis[0] = trial.net.nowMillis;
          }
        };
    trial.leave();

    House house = new House(accounts);
    house.net.pass(firstWordMillis - instructedMillis[0] + startMillis - house.net.nowMillis);
    house.owe(isOwed);
    house.net.outside.clear();
    // So that the command has to wait, and the pace of its reads shows.
    house.net.cutOffUntilMillis = firstWordMillis + 3_000;
    assertThat(house.leave()).hasSize(isOwed ? 1 : 0);
    house.net.pass(firstWordMillis + 60_000 - house.net.nowMillis);
    List<String> heard = List.copyOf(house.net.outside);
    house.assertMoved();
    return heard;
  }

  @ParameterizedTest
  @EnumSource
  void aRunMayEndAtAnyStep(Meanwhile meanwhile) throws IOException {
    Random random = new Random(1);
    int step = 0;
    for (House house = new House(2); ; house = new House(2), step++) {
      house.net.copies.clear();
      if (!house.crashesAt(step)) {
        break;
      }
      List<Runnable> copies = new ArrayList<>(house.net.copies);
      Collections.shuffle(copies, random);
      switch (meanwhile) {
        case NOTHING -> {}
        case LATE_COPIES -> house.atStep(random.nextInt(80), () -> copies.forEach(Runnable::run));
        case GOING_BACK -> assertThat(new GoingBack(house.old, PATIENCE).carryOut()).isEmpty();
      }

      // A late copy of a transfer that has been replaced is short, and a further run cancels it.
      assertThat(house.leave())
          .as("after step %d", step)
          .allMatch(left -> meanwhile == Meanwhile.LATE_COPIES && left.contains("such as leave/"));
      house.net.atEachStep = () -> {};
      house.net.pass(20_000);
      house.assertMoved();
      assertThat(house.leave()).isEmpty();
      assertThat(house.next.instructions(null)).isEmpty();
      house.assertMoved();
    }
    assertThat(step).isGreaterThan(70);
  }

  @Test
  void aSecondRunMayStartAtAnyStepOfTheFirst() throws IOException {
    for (int step = 0; step < 120; step++) {
      House house = new House(2);
      house.atStep(step, () -> assertThatNoException().isThrownBy(house::leave));
      house.leave();
      house.net.atEachStep = () -> {};

      assertThat(house.leave()).as("at step %d", step).isEmpty();
      house.assertMoved();
    }
  }

  @Test
  void aDeskThatMovesAtAnyStepLosesNothingAndShowsNothing() throws IOException {
    int moved = 0;
    for (int step = 0; step < 60; step++) {
      House house = new House(2);
      LedgerAccess desk = house.net.books("old", "desk");
      List<Position> expected = new ArrayList<>(house.before);
      house.atStep(
          step,
          () -> {
            var move = MoveRequest.of("late", MAIN, "empty", SHARES, 7);
            if (desk.move(List.of(move)).getFirst().error() == null) {
              expected.clear();
            }
          });

      assertThat(house.leave()).isEmpty();
      if (expected.isEmpty()) {
        house.move(house.next, "empty", MAIN, SHARES, 7);
        moved++;
      }
      house.assertMoved();
    }
    assertThat(moved).isBetween(20, 59);
  }

  @Test
  void anOpenInstructionStopsItBeforeAnythingChanges() throws IOException {
    House house = new House(2);
    LedgerAccess desk = house.net.books("old", "desk");
    var receipt = InstructionRequest.receive("awaited", house.net.now().plusSeconds(600));
    desk.instruct(List.of(receipt.leg(CASH, 5, MAIN).build()));

    assertThatThrownBy(house::leave).hasMessageContaining("awaited of the client desk");
    assertThat(house.old.holdings(null).positions()).isEqualTo(house.before);
    assertThat(house.next.holdings(null).accounts()).isEmpty();

    desk.cancel("awaited");
    assertThat(house.leave()).isEmpty();
    house.assertMoved();
  }

  @ParameterizedTest
  @ValueSource(strings = {"old-custodian", "csd"})
  void underALedgerTooOldToTellOfADividendItIsNeverComplete(String outdated) throws IOException {
    House house = new House(2, new BareNetwork(outdated));

    assertThat(house.leave()).singleElement().asString().contains("cannot tell whether it is owed");
    house.assertMoved();
  }

  @Test
  void aRunThatTransfersNoSecurityIsCompleteOnlyOnceTheDepositoryHasAnswered() throws IOException {
    House house = new House(2);
    house.net.depositoryAnswers = false;
    assertThat(house.leave()).isEmpty();

    assertThat(house.leave()).singleElement().asString().contains("depository does not answer");
    house.net.depositoryAnswers = true;
    assertThat(house.leave()).isEmpty();
  }

  @Test
  void itKeepsClearOfARecordTimeThatOnlyTheNewLedgerHasHeardOf() throws IOException {
    House house = new House(2, new BareNetwork("old-custodian"));
    house.list("new", CorporateAction.Status.ANNOUNCED, "0");

    assertThatThrownBy(house::leave).hasMessageContaining("the record time of div-1");
    assertThat(house.old.holdings(null).positions()).isEqualTo(house.before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"accounts", "memory_mib"})
  void itDoesNotBeginUnlessTheNewLedgerHasRoom(String limit) throws IOException {
    House house = new House(20);
    house.net.limits.put(limit, 1);
    Leaving trial = new Leaving(house.old, house.next, "trial", house.net::now, PATIENCE, _ -> {});

    String advice = assertThatThrownBy(trial::rehearse).actual().getMessage();
    assertThatThrownBy(house::leave).hasMessageContaining("--raise " + limit).hasMessage(advice);
    assertThat(house.old.holdings(null).positions()).isEqualTo(house.before);

    int needed = Integer.parseInt(String.valueOf(advice).replaceAll("\\D", ""));
    house.net.limits.put(limit, needed);
    assertThat(house.leave()).isEmpty();
    assertThat(house.next.room().used().get(limit)).isLessThanOrEqualTo(needed);
  }

  @Test
  void positionsReachTheirAccountsThoughADebitIsInSuspense() throws IOException {
    House house = new House(2);
    house.leaveWhileCutOff();
    house.net.cutOffUntilMillis = 0;
    house.net.pass(30_000);
    house.net.inSuspense = "new";

    assertThatThrownBy(house::leave).hasMessageContaining("in_suspense");
    house.net.inSuspense = "";
    house.assertMoved();
    assertThat(house.leave()).isEmpty();
  }

  @Test
  void aDividendThatIsPaidAtAnyStepIsNotLeftBehind() throws IOException {
    for (int step = 0; step < 30; step++) {
      House house = new House(1);
      assertThat(house.leave()).isEmpty();
      house.owe(true);
      house.atStep(
          step,
          () -> {
            house.net.actions.clear();
            house.net.fund(CASH, 5);
          });

      List<String> left = house.leave();
      house.net.atEachStep = () -> {};
      assertThat(left.isEmpty() ? house.old.holdings(null).positions() : List.<Position>of())
          .as("at step %d", step)
          .isEmpty();
    }
  }

  @Test
  void whatCannotLeaveGoesBackToItsAccounts() throws IOException {
    House house = new House(5);
    house.leaveWhileCutOff();

    for (int run = 0; run < 2; run++) {
      assertThat(new GoingBack(house.old, PATIENCE).carryOut()).isEmpty();
      assertThat(house.old.holdings(null).positions()).isEqualTo(house.before);
    }

    house.net.cutOffUntilMillis = 0;
    house.net.pass(20_000);
    assertThat(house.leave()).isEmpty();
    house.assertMoved();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cashReachesItsAccountsThoughTheSecuritiesCannotLeave(boolean goesBack) throws IOException {
    House house = new House(5);
    house.net.suspend("new-custodian", "new", true);
    house.leaveWhileCutOff();
    house.net.cutOffUntilMillis = 0;
    house.net.pass(30_000);
    Map<Boolean, List<Position>> isCash =
        house.before.stream().collect(partitioningBy(one -> one.asset().equals(CASH.code())));
    Polling none = new Polling(Duration.ZERO);
    Leaving again = new Leaving(house.old, house.next, "again", house.net::now, none, _ -> {});

    if (goesBack) {
      assertThat(new GoingBack(house.old, PATIENCE).carryOut()).isEmpty();
      assertThat(again.windUp()).isEmpty();
      assertThat(house.old.holdings(null).positions()).isEqualTo(isCash.get(false));
      assertThat(house.next.instructions(null)).isEmpty();
    } else {
      assertThatThrownBy(again::carryOut).hasMessageContaining("2 of the transfers");
    }
    assertThat(house.next.holdings(null).positions()).isEqualTo(isCash.get(true));

    house.net.suspend("new-custodian", "new", false);
    assertThat(house.leave()).isEmpty();
    house.assertMoved();
  }

  @Test
  void anotherClientNeverFinishesAMoveNorCallsItDone() throws IOException {
    for (int step = 0; ; step++) {
      House house = new House(1);
      if (!house.crashesAt(step)) {
        break;
      }
      house.net.pass(5_000);
      LedgerAccess other = house.net.books("new", "other");
      try {
        if (new Leaving(house.old, other, "x", house.net::now, PATIENCE, _ -> {})
            .carryOut()
            .isEmpty()) {
          house.assertMoved();
        }
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("finish that move first");
      }
      assertThat(house.leave()).isEmpty();
      house.assertMoved();
    }
  }

  @Test
  void ifSomebodyTakesFromTransitNoAccountIsPaidUntilItIsBack() throws IOException {
    House house = new House(2);
    Transit in = Transit.in(house.old, house.next);
    LedgerAccess stranger = house.net.books("new", "stranger");
    house.leaveWhileCutOff();
    house.net.cutOffUntilMillis = 0;
    house.net.pass(30_000);
    house.move(stranger, in.account(), "empty", CASH, 1);

    assertThatThrownBy(house::leave).hasMessageContaining("lacks 0.01 USD");
    assertThat(house.next.postings(MAIN)).map(Posting::asset).isEmpty();

    house.move(stranger, "empty", in.account(), CASH, 1);
    assertThat(house.leave()).isEmpty();
    house.assertMoved();
  }
}
