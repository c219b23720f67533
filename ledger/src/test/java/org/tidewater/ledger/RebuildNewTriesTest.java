package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;

/** A desk tries a refused sale anew under its reference, and after a loss sends each try again. */
class RebuildNewTriesTest extends RebuildFixture {
  private static final AccountPath TYPO = new AccountPath("typo");
  private static final AccountPath UNOPENED = new AccountPath("unopened");

  private final Deadline deadline = net.in(120_000);
  private final List<Command.Instruct> tries = new ArrayList<>();

  @Test
  void eachHasItsFirstAnswer() {
    List<Boolean> first =
        List.of(tryAnew("sale", TYPO), tryAnew("sale", UNOPENED), tryAnew("sale", MAIN));
    assertThat(first).containsExactly(false, false, true);

    rebuild("alpha");

    assertThat(tries.stream().map(this::isTaken)).isEqualTo(first);
  }

  @Test
  void soHasOneWhoseNumberOnlyTheLostBooksGaveOut() {
    tryAnew("sale", TYPO);
    backUp();
    tryAnew("another", TYPO);
    tryAnew("sale", MAIN);

    rebuild("alpha");

    assertThat(isTaken(tries.getLast())).isTrue();
  }

  @Test
  void noCopyActsOnceItsTryHasBeenRefusedAgain() {
    tryAnew("sale", TYPO);
    tryAnew("sale", UNOPENED);
    rebuild("alpha");
    tries.forEach(this::isTaken);
    isTaken(tries.getFirst());

    net.apply("alpha", new Command.Open(TYPO));
    net.apply("alpha", new Command.Open(UNOPENED));

    assertThat(tries.reversed()).noneMatch(this::isTaken);
    assertThat(tryAnew("sale", UNOPENED)).isTrue();
  }

  @Test
  void norDoesOneThatTheBackupHadRefused() {
    tryAnew("sale", TYPO);
    tryAnew("sale", UNOPENED);
    backUp();
    rebuild("alpha");
    net.apply("alpha", new Command.Open(UNOPENED));

    assertThat(tries).noneMatch(this::isTaken);
  }

  @Test
  void norOneThatIsOlderThanATryThatWasMadeSinceTheLoss() {
    tryAnew("sale", TYPO);
    tryAnew("sale", MAIN);
    rebuild("alpha");
    isTaken(tries.getFirst());

    assertThat(tryAnew("sale", UNOPENED)).isFalse();

    assertThat(isTaken(tries.get(1))).isFalse();
  }

  private boolean tryAnew(String reference, AccountPath account) {
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER,
            Split.of(SHARE, new Amount(40), account),
            TestNetwork.split(EURO, 400),
            deadline,
            Scope.NETWORK,
            0,
            null);
    long seen = net.ledgers.get("alpha").lastRefusal(CLIENT);
    tries.add(
        new Command.Instruct(
            CLIENT, new Reference(reference), sale, net.drawSecret(), 0, Tag.NONE, seen));
    return isTaken(tries.getLast());
  }

  private boolean isTaken(Command.Instruct request) {
    return net.apply("alpha", request) instanceof Result.Accepted;
  }
}
