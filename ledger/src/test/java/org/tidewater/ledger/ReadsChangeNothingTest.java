package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/**
 * Calls every method of {@link LedgerReader}, so a new one is covered as soon as it is declared.
 */
class ReadsChangeNothingTest {
  private final TestNetwork net = TestNetwork.standard();

  @Test
  void noReadChangesTheBooksOrWhatTheyDoNext() throws ReflectiveOperationException {
    net.fund("alpha", SHARE, 1_000);
    net.fund("beta", EURO, 1_000);
    Handle settled = net.sell("alpha", 10, 20);
    net.buy("beta", settled);
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Claim);
    Handle locked = net.sell("alpha", 10, 20);
    net.buy("beta", locked);
    Handle uncovered = net.sell("alpha", 5_000, 20);
    net.run();
    Ledger ledger = net.ledgers.get("alpha");
    List<Object> before = stateOf(ledger);

    for (Handle sale : List.of(settled, locked, uncovered)) {
      List<Object> samples = arguments(ledger, sale.first);
      for (Method read : LedgerReader.class.getMethods()) {
        Object[] arguments =
            Arrays.stream(read.getParameterTypes()).map(type -> pick(samples, type)).toArray();
        finish(read.invoke(ledger, arguments));
        assertThat(stateOf(ledger)).as("after %s", read.getName()).isEqualTo(before);
      }
    }

    // Its twin has answered no read, and the network compares the two at every command.
    net.hold(_ -> false);
    net.run();
    net.restoreTwin("alpha");
    assertThat(stateOf(ledger)).isNotEqualTo(before);
  }

  private static List<Object> stateOf(Ledger ledger) {
    return List.of(
        ledger.freeze().hash(), ledger.digest(), ledger.usedBytes(), ledger.nextTimerMillis());
  }

  private List<Object> arguments(Ledger ledger, Instruction sale) {
    Link link = ledger.links().all().iterator().next();
    return List.of(
        link,
        link.neighbour(),
        Tree.CASH,
        "digest",
        EnumSet.allOf(Tree.class),
        CLIENT,
        Subtree.WHOLE,
        sale,
        sale.reference(),
        new AccountPath("main"),
        new BalanceQuery(null, null, null, 5, null, 99),
        new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, 99),
        ListingTest.query(null, 99),
        new FinishedListing.Query(null, 0, Long.MAX_VALUE),
        List.of(
            new Command.Instruct(
                CLIENT, new Reference("new"), sale.order(), new Secret(1, 2, 3, 4))),
        new Command.Instruct(CLIENT, new Reference("new"), sale.order(), new Secret(1, 2, 3, 4)),
        new Premises(CLIENT, List.of(sale.reference()), List.of("digest"), true),
        Pacer.Ahead.NOTHING);
  }

  private static Object pick(List<Object> samples, Class<?> type) {
    if (type == long.class) {
      return 0L;
    }
    if (type == int.class) {
      return 99;
    }
    return samples.stream()
        .filter(type::isInstance)
        .findFirst()
        .orElseThrow(() -> new AssertionError("add a sample of " + type));
  }

  private static void finish(Object answer) {
    switch (answer) {
      case Scan<?> scan -> finish(scan.finish());
      case Supplier<?> later -> finish(later.get());
      case null, default -> {}
    }
  }
}
