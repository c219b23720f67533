package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

class LockListingTest {
  private static final int BLOCKS = 3;

  private final TestNetwork net = TestNetwork.standard();
  private final Subtree desk = new Subtree(new AccountPath("desk"));

  @Test
  void locksThatADeskMayNotSeeAreSummedAndHaveNoHash() {
    lockBlocksOn("desk/a", "desk/b", "other");

    assertThat(all(desk))
        .isEqualTo(pageByPage(desk))
        .hasSize(2)
        .allSatisfy(row -> {
          assertThat(row.place().attempt().hash()).isEqualTo(Locks.HIDDEN);
          assertThat(row.amount().units()).isEqualTo(BLOCKS);
        });
    assertThat(all(Subtree.WHOLE))
        .isEqualTo(pageByPage(Subtree.WHOLE))
        .hasSize(3 * BLOCKS)
        .noneMatch(row -> row.place().attempt().hash().equals(Locks.HIDDEN));
  }

  @Test
  void aWholeListingHoldsLittleForEachAllocation() {
    lockBlocksOn(IntStream.range(0, 100).mapToObj(n -> "desk/" + n).toArray(String[]::new));

    List<Locks.Row> rows = all(desk);

    assertThat(rows).hasSize(100 * BLOCKS);
    assertThat(rows.getFirst()).as("made when it is asked for").isNotSameAs(rows.getFirst());
    assertThat(rows.get(1).place().account()).isSameAs(rows.getFirst().place().account());
  }

  private void lockBlocksOn(String... accounts) {
    net.fund("beta", EURO, (long) BLOCKS * accounts.length);
    List<Allocation> shares = new ArrayList<>();
    for (String name : accounts) {
      AccountPath account = new AccountPath(name);
      net.apply("beta", new Command.Open(account));
      net.instruct("beta", new Order.Move(MAIN, account, new Leg(EURO, new Amount(BLOCKS))));
      shares.add(new Allocation(account, new Amount(1)));
    }
    net.hold(hop -> hop.message() instanceof Message.Claim);
    for (int block = 0; block < BLOCKS; block++) {
      Ticket ticket = net.expect("alpha", EURO, accounts.length).ticket();
      net.instruct(
          "beta",
          new Order.Settle(
              Side.DELIVER,
              null,
              new Split(EURO, shares),
              ticket.deadline(),
              Scope.NETWORK,
              0,
              ticket));
    }
  }

  private List<Locks.Row> all(Subtree viewer) {
    return net.ledgers
        .get("beta")
        .allLocks(new Locks.Query(viewer, viewer, null, null, 1), EnumSet.allOf(Tree.class))
        .finish()
        .get()
        .rows();
  }

  private List<Locks.Row> pageByPage(Subtree viewer) {
    List<Locks.Row> rows = new ArrayList<>();
    Locks.Place after = null;
    do {
      Locks page =
          net.ledgers
              .get("beta")
              .locks(new Locks.Query(viewer, viewer, null, after, 1), EnumSet.allOf(Tree.class))
              .finish();
      rows.addAll(page.rows());
      after = page.next();
    } while (after != null);
    return rows;
  }
}
