package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A small request that names a large block costs little, and is judged as by the whole block. */
class AbridgementTest {
  private final TestNetwork net = new TestNetwork(Limits.DEFAULT);
  private final Ledger root = net.ledgers.get("C");
  private final List<String> accounts =
      IntStream.range(0, Split.MAX_ALLOCATIONS).mapToObj(i -> "fund/a" + i).toList();
  private final Order.Settle block = order(null, split(EURO, accounts));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aControlsResultDoesNotHoldTheBlock(boolean finished) {
    Reference reference = instructBlock(finished);

    Instruction brief =
        ((Result.Accepted) net.apply("C", new Command.Cancel(CLIENT, reference))).instruction();

    assertThat(brief.order().weight()).isEqualTo(2);
    assertThat(root.inFull(CLIENT, brief, Subtree.WHOLE)).isEqualTo(root.lookUp(CLIENT, reference));
    assertThat(root.inFull(CLIENT, brief, Subtree.WHOLE).order()).isEqualTo(block);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConflictDoesNotDecodeTheBlock(boolean finished) {
    Reference reference = instructBlock(finished);
    Command small = instruct(reference, order(null, split(EURO, accounts.subList(0, 1))));

    assertThat(allocatedBy(() -> root.apply(net.nowMillis, small)))
        .isLessThan(allocatedBy(() -> root.lookUp(CLIENT, reference)) * 2 / 3);
  }

  @Test
  void aMoveUnderTheReferenceOfAnOpenBlockDoesNotReadItAtAll() {
    Reference reference = instructBlock(false);
    Order order =
        new Order.Move(
            new AccountPath(accounts.get(0)),
            new AccountPath(accounts.get(1)),
            split(EURO, accounts.subList(0, 1)).leg());
    Command move = instruct(reference, order);

    assertThat(root.apply(net.nowMillis, move))
        .isEqualTo(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    ByteWriter stored = new ByteWriter();
    OrderCodec.write(block, stored);
    byte[] bytes = stored.toArray();
    assertThat(allocatedBy(() -> root.apply(net.nowMillis, move)))
        .isLessThan(
            allocatedBy(() -> OrderCodec.read(new ByteReader(bytes), Abridgement.BRIEF)) / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheWholeBlockRepeatsIt(boolean finished) {
    Reference reference = instructBlock(finished);

    assertThat(net.apply("C", instruct(reference, root.lookUpBriefly(CLIENT, reference).order())))
        .isEqualTo(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    assertThat(net.apply("C", instruct(reference, block)))
        .isEqualTo(new Result.Accepted(root.lookUp(CLIENT, reference), false));
  }

  @Test
  void aBlockThatWasLookedUpIsForgottenLikeAnyOther() {
    Reference reference = instructBlock(false);
    net.idle("C", 60_000);
    assertThat(root.lookUpBriefly(CLIENT, reference).status()).isEqualTo(Status.EXPIRED);
    net.idle("C", 2 * Limits.DEFAULT.keepMillis());
    Order small = order(null, split(EURO, accounts.subList(0, 1)));
    net.instruct("C", small);

    assertThat(root.lookUpBriefly(CLIENT, reference)).isNull();
    assertThat(net.apply("C", instruct(reference, small))).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void theSameSubtreesCoverABlockAndItsAbridgement() {
    Random random = new Random(1);
    List<String> tops = List.of("f", "f/x", "f/x/y", "f/xy", "f/x/y/n3", "g");
    for (int round = 0; round < 2_000; round++) {
      List<String> names = new ArrayList<>();
      for (int i = random.nextInt(1, 40); i > 0; i--) {
        names.add((random.nextInt(30) == 0 ? tops.get(random.nextInt(6)) : "f/x/y") + "/n" + i);
      }
      Split securities = split(SHARE, names.subList(0, random.nextInt(names.size()) + 1));
      if (random.nextBoolean()) {
        Collections.shuffle(names, random);
      }
      Order.Settle whole =
          order(securities, split(EURO, names.subList(0, random.nextInt(names.size()) + 1)));
      ByteWriter out = new ByteWriter();
      OrderCodec.write(whole, out);

      var brief = (Order.Settle) OrderCodec.read(new ByteReader(out.toArray()), Abridgement.BRIEF);

      HashLock hash = new HashLock(1, 2, 3, 4);
      assertThat(brief.ticketFor(hash)).isEqualTo(whole.ticketFor(hash));
      assertThat(brief.weight() == 1).isEqualTo(whole.weight() == 1);
      for (String top : tops) {
        Subtree desk = new Subtree(new AccountPath(top));
        assertThat(desk.covers(brief)).isEqualTo(desk.covers(whole));
      }
    }
  }

  private Reference instructBlock(boolean finished) {
    accounts.forEach(name -> net.apply("C", new Command.Open(new AccountPath(name))));
    TestNetwork.Handle handle = net.instruct("C", block);
    if (finished) {
      handle.cancel();
    }
    return handle.first.reference();
  }

  private Command instruct(Reference reference, Order order) {
    return new Command.Instruct(CLIENT, reference, order, net.drawSecret());
  }

  private Order.Settle order(Split securities, Split cash) {
    return new Order.Settle(Side.RECEIVE, securities, cash, net.in(60_000), Scope.NETWORK, 0, null);
  }

  private static Split split(Asset asset, List<String> names) {
    return new Split(
        asset,
        names.stream()
            .map(name -> new Allocation(new AccountPath(name), new Amount(name.length())))
            .toList());
  }

  /** The least of a few runs, since any of them may load classes. */
  private static long allocatedBy(Runnable work) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int run = 0; run < 4; run++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      work.run();
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    return least;
  }
}
