package org.tidewater.ledger.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

class OrderCodecTest {
  private static final Asset EURO = Asset.of("EUR");
  private static final Asset SHARE = Asset.of("US0378331005");
  private static final HashLock HASH = new HashLock(1, -2, 3, -4);

  @Property(tries = 3_000)
  void everyOrderReadsBack(@ForAll long seed) {
    Random random = new Random(seed);
    Leg leg = new Leg(random.nextBoolean() ? EURO : SHARE, amount(random));
    Order order =
        switch (random.nextInt(10)) {
          case 0 -> new Order.Move(new AccountPath("a"), new AccountPath("b/c"), leg);
          case 1 -> new Order.Issue(new AccountPath("a"), leg);
          case 2 -> new Order.Redeem(new AccountPath("a"), leg);
          case 3, 4 -> withAnotherTicket(random);
          case 5, 6, 7 -> matched(settle(random));
          default -> settle(random);
        };
    ByteReader in = new ByteReader(encode(order));
    assertThat(OrderCodec.read(in)).isEqualTo(order);
    in.expectEnd();
  }

  @Example
  void aPurchaseNamesItsAccountAndItsTermsOnce() {
    AccountPath account = new AccountPath("growth-fund/emea-desk");
    Order.Settle order =
        new Order.Settle(
            Side.RECEIVE,
            Split.of(SHARE, new Amount(500), account),
            Split.of(EURO, new Amount(5_000_000), account),
            new Deadline(1_800_000_000_000L),
            Scope.NETWORK,
            0,
            null);
    assertThat(encode(matched(order))).hasSize(29 + account.value().length() + 32);
  }

  @Property(tries = 1_000)
  void aStoredOrderKeepsItsTicketAsItWasSent(@ForAll long seed) {
    Random random = new Random(seed);
    Order.Settle order = random.nextBoolean() ? withAnotherTicket(random) : matched(settle(random));
    Order.Settle sent = order.holdsSecret() ? order.withTicket(null) : order;
    byte[] stored = StoredOrder.encode(new Reference("r"), sent, new ByteWriter());
    assertThat(StoredOrder.order(stored, HASH, Abridgement.NONE)).isEqualTo(sent);
  }

  @Property(tries = 200)
  void anOrderOfLevelZeroKeepsItsTicketAndIsRepeatedOnlyWithoutNames(@ForAll long seed) {
    Order.Settle today = settle(new Random(seed), Ticket.LEVEL).named(PartyNames.NONE);
    Order.Settle named = today.named(new PartyNames(null, new PartyName("birch")));
    Order.Settle old = today.atLevel(0);

    assertThat(old.ticketFor(HASH).text()).startsWith("tw1.");
    assertThat(today.ticketFor(HASH).text()).startsWith("tw2.");
    assertThat(old.isRepeatedBy(today)).isTrue();
    assertThat(old.isRepeatedBy(named)).isFalse();
    assertThat(old.isRepeatedBy(today.deferred(today.date().encodedMillis(), !today.held())))
        .isFalse();
    assertThat(today.isRepeatedBy(named)).isFalse();
  }

  private static Order.Settle withAnotherTicket(Random random) {
    Order.Settle order = settle(random);
    return order.withTicket(settle(random, random.nextInt(order.level() + 1)).ticketFor(HASH));
  }

  private static Order.Settle matched(Order.Settle order) {
    return order.withTicket(order.ticketFor(HASH));
  }

  private static Order.Settle settle(Random random) {
    return settle(random, random.nextInt(Ticket.LEVEL + 1));
  }

  private static Order.Settle settle(Random random, int level) {
    int legs = random.nextInt(4);
    return new Order.Settle(
        random.nextBoolean() ? Side.DELIVER : Side.RECEIVE,
        legs == 0 ? null : split(SHARE, random),
        legs == 1 ? null : split(EURO, random),
        new Deadline(random.nextLong(1L << 47)),
        random.nextInt(3) == 0 ? Scope.internal(random.nextInt(3)) : Scope.NETWORK,
        random.nextInt(3) == 0 ? random.nextInt(10) : 0,
        null,
        random.nextInt(3) == 0
            ? SettlementDate.decode(random.nextLong(), level * random.nextInt(-720, 840))
            : SettlementDate.NONE,
        random.nextInt(3) == 0,
        level == 0 ? PartyNames.NONE : new PartyNames(name(random), name(random)),
        level);
  }

  private static PartyName name(Random random) {
    return random.nextInt(3) == 0 ? new PartyName("Société " + random.nextInt(9)) : null;
  }

  private static Split split(Asset asset, Random random) {
    return new Split(
        asset,
        IntStream.rangeClosed(0, random.nextInt(3) * random.nextInt(100))
            .mapToObj(place ->
                new Allocation(new AccountPath(random.nextInt(2) + "/" + place), amount(random)))
            .toList());
  }

  private static Amount amount(Random random) {
    return new Amount(1 + (random.nextLong(1L << 55) >> random.nextInt(55)));
  }

  private static byte[] encode(Order order) {
    ByteWriter out = new ByteWriter();
    OrderCodec.write(order, out);
    return out.toArray();
  }
}
