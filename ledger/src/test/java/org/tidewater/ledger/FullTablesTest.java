package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purchasesThatComeFirstLeaveRoomForSales(boolean buyerIsOld) {
    if (buyerIsOld) {
      net.upgrade(new Rules(1, new Dialect(1, 1, 1, 1)), "beta");
    }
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
  @ExpectedToFail(value = "one-entry-walks-a-table", withExceptions = AssertionError.class)
  void aRevocationDoesNotVisitEveryInstructionInOneEntry() {
    LongStream.range(0, 5_000).forEach(n -> sale().id("X" + n).send());
    Link toBank = net.ledgers.get("alpha").links().get(new LedgerName("bank1"));
    long before = toBank.sent();

    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));

    assertThat(toBank.sent() - before).as("EXPECTs withdrawn").isLessThan(2_500);
  }
}
