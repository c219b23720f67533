package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;

/** However many instructions are unmatched, those that agree still match. */
class FullTablesTest extends NamedDesks {
  private Handle held(String ledger, Side side, long shares) {
    return new Draft(ledger, side, ledger.equals("alpha") ? "beta" : "alpha")
        .shares(shares)
        .held()
        .with(draft -> draft.until = new Deadline(deadline.epochMillis() + 600_000))
        .send();
  }

  private List<Handle> held(String ledger, Side side, long leastShares, int count) {
    return LongStream.range(leastShares, leastShares + count)
        .mapToObj(shares -> held(ledger, side, shares))
        .toList();
  }

  private void assertANewTradeSettles(boolean sellerFirst) {
    Handle first =
        (sellerFirst ? sale() : purchase()).with(draft -> draft.until = net.in(60_000)).send();
    net.pass(3_000);
    Handle second =
        (sellerFirst ? purchase() : sale()).with(draft -> draft.until = net.in(60_000)).send();
    net.pass(3_000);
    assertAll(Status.SETTLED, first, second);
  }

  @Test
  void purchasesThatComeFirstLeaveRoomForSales() {
    held("alpha", Side.RECEIVE, 11, Matching.MOST_ALLEGEMENTS);
    net.pass(10_000);

    assertANewTradeSettles(true);
  }

  @Test
  void allegementsFillNoSmallLedgerAndAllComeInAsItDrains() {
    assertThat(net.apply("beta", new Command.RaiseLimit(Limit.MEMORY_MIB, 16)))
        .isEqualTo(Result.DONE);
    List<Handle> sales = held("alpha", Side.DELIVER, 11, Matching.MOST_ALLEGEMENTS);
    net.pass(10_000);
    talk();
    int kept = allegements("beta").size();
    assertThat(kept).isBetween(4_000, 6_000);

    assertANewTradeSettles(true);
    assertANewTradeSettles(false);
    held("beta", Side.RECEIVE, 10L + sales.size());
    talk();
    assertThat(isMatched(sales.getLast())).as("one that was returned").isTrue();

    sales.subList(0, 17_000).forEach(Handle::cancel);
    net.pass(10_000);
    talk();
    assertThat(allegements("beta")).hasSize(sales.size() - 17_001);
  }

  @Test
  void aRevocationHoldsAllAtOnceAndVisitsOnlySomeInOneEntry() {
    List<Handle> sales =
        LongStream.range(0, 5_000).mapToObj(n -> sale().id("X" + n).send()).toList();
    net.run();
    Link toBank = net.ledgers.get("alpha").links().get(new LedgerName("bank1"));
    long before = toBank.sent();
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    assertThat(toBank.sent() - before).as("EXPECTs withdrawn").isLessThan(2_500);

    assertThat(sales).extracting(Handle::status).containsOnly(Status.HELD);
    net.restoreTwin("alpha");
    purchase().id("X4999").send();
    net.run();
    Cards.rotate(net, "beta");
    Cards.add(net, "alpha", Cards.newest(net, "beta"));
    Handle released = sales.get(4_998);
    hold(released, false);
    sale().id("Y").amend(sales.get(4_997), 1);
    talk();
    assertThat(sales).filteredOn(sale -> sale.status() != Status.HELD).containsExactly(released);
    assertThat(sales.getLast().now().standing()).isEqualTo(sales.getFirst().now().standing());
  }

  @Test
  void aNewEpochTakesSeveralEntriesAndLosesNothingThatComesMeanwhile() {
    held("alpha", Side.DELIVER, 11, 9_000);
    net.pass(10_000);
    long before = net.ledgers.get("beta").usedBytes();
    net.apply("beta", new Command.Tick());
    net.withTwin("beta").forEach(copy -> copy.counterparties().rebuilt());
    assertThat(before - net.ledgers.get("beta").usedBytes())
        .as("bytes of allegements dropped")
        .isLessThan(2_500 * 820);
    assertThat(allegements("beta")).isEmpty();
    net.pass(10_000);

    // Now the sender starts over, and its offers come while the old ones are being dropped.
    net.withTwin("alpha").forEach(copy -> copy.counterparties().rebuilt());
    net.apply("alpha", new Command.Tick());
    while (!net.ledgers.get("beta").allegements(0, 1).isEmpty()) {
      net.pass(1);
    }
    Handle purchase = held("beta", Side.RECEIVE, 9_010);
    talk();
    net.pass(10_000);
    assertThat(isMatched(purchase)).isTrue();
    assertThat(allegements("beta")).hasSize(8_999);
  }

  /** Each row that is counted anew is decoded, so the bytes tell how many an entry has visited. */
  @Test
  void newDecimalsTakeSeveralEntries() {
    Asset fund = Asset.of("XS0000000017");
    IntFunction<Consumer<Draft>> whole =
        units -> draft -> draft.shares = TestNetwork.split(fund, units);
    IntStream.rangeClosed(1, 20_000).forEach(n -> sale().held().with(whole.apply(n)).send());
    net.pass(10_000);
    net.acknowledgeAll();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<Long> marks = new ArrayList<>(List.of(threads.getCurrentThreadAllocatedBytes()));
    net.afterEach = _ -> marks.add(threads.getCurrentThreadAllocatedBytes());
    net.apply(
        "M",
        new Command.Publish(
            new Bulletin.Listed(List.of(new Instrument(fund.withDecimals(2), false)), true),
            Revision.ANY));
    net.pass(100);
    net.afterEach = _ -> {};
    assertThat(
            IntStream.range(1, marks.size())
                .mapToLong(n -> marks.get(n) - marks.get(n - 1))
                .max()
                .orElseThrow())
        .isLessThan((marks.getLast() - marks.getFirst()) / 8);
    Handle purchase =
        purchase()
            .with(draft -> draft.shares = TestNetwork.split(fund.withDecimals(2), 2_000_000))
            .send();
    talk();
    assertThat(isMatched(purchase)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thousandsOfWithdrawalsHoldUpNoUrgentTrade(boolean sells) {
    List<Handle> far =
        held(sells ? "alpha" : "beta", sells ? Side.DELIVER : Side.RECEIVE, 11, 12_000);
    net.pass(10_000);
    far.forEach(Handle::cancel);
    List<Handle> urgent = List.of(sale().send(), purchase().send());
    new SlowLinks(net, 20).pass(2_500);
    assertThat(urgent).extracting(Handle::status).containsOnly(Status.SETTLED);
    net.pass(10_000);
    assertThat(allegements(sells ? "beta" : "alpha")).isEmpty();
  }

  @Test
  void eachOfManyPaymentsWithAWrongDateIsShownItsOwnOtherSide() {
    List<Handle> all = new ArrayList<>();
    for (int n = 1; n <= 60; n++) {
      for (Draft draft : List.of(sale(), purchase())) {
        draft.fromMillis = net.nowMillis - (draft.side == Side.DELIVER ? 1 : 86_400_000);
        all.add(draft.shares(0).cents(100L * n).send());
      }
    }
    talk();
    assertThat(all)
        .allSatisfy(one ->
            assertThat(one.now().match().nearest().differences())
                .containsExactly(Field.SETTLEMENT_DATE));
  }
}
