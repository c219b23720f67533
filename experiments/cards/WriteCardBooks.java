package org.tidewater.ledger;

import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.tidewater.ledger.command.*;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.wire.ByteWriter;

/** Wrote the books that StoredCounterpartiesTest opens. It compiles with the tests of 6aef3980. */
final class WriteCardBooks {
  private final TestNetwork net = TestNetwork.standard();
  private final SettlementDate tomorrow = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 1);

  void main(String[] args) throws IOException {
    // The test draws the first ones itself.
    for (int secret = 0; secret < 1_000; secret++) {
      net.drawSecret();
    }
    for (String ledger : List.of("alpha", "beta", "gamma", "fund1", "fund2")) {
      net.fund(ledger, SHARE, 100);
      net.fund(ledger, EURO, 100);
    }
    Cards.add(net, "alpha", Cards.of("beta", 1, "BETAGB2L"));
    Cards.add(net, "beta", Cards.of("alpha", 1));
    Cards.exchange(net, "fund1", "beta");
    Cards.add(net, "alpha", Cards.of("gamma", 1, "GAMMGB2L"));
    Cards.add(net, "gamma", Cards.of("alpha", 1));
    match("old", "alpha", "beta");
    match("old-fund", "fund1", "beta");
    match("old-revoked", "alpha", "gamma");
    // An allegement keeps a pair on its own channel.
    send("alpha", "old-alleged", Side.DELIVER, "beta", 2);
    send("fund1", "old-alleged", Side.DELIVER, "beta", 2);
    net.pass(3_000);
    net.apply("alpha", new Carding.Revoke(new PartyName("gamma"), 1));

    Cards.withInstitutionKeys(net);
    Cards.exchange(net, "fund2", "beta");
    Cards.add(net, "beta", Cards.newest(net, "gamma", "GAMMGB2L"));
    Cards.add(net, "gamma", Cards.newest(net, "beta"));
    match("new", "fund2", "beta");
    match("new-revoked", "beta", "gamma");
    net.apply("beta", new Carding.Revoke(new PartyName("gamma"), 1));
    Cards.add(net, "gamma", Cards.newest(net, "alpha"));

    Result sale = instruct("alpha", "dated", Orders.sale(split(SHARE, 1), tomorrow.nominalDeadline(), 0));
    Ticket ticket = ((Result.Accepted) sale).instruction().ticket();
    instruct("beta", "dated", TestNetwork.answer(ticket, Scope.NETWORK, 0).deferred(tomorrow, false));
    net.pass(5_000);

    // These are left in the outboxes and in the trunk.
    net.hold(hop -> hop.message() instanceof Message.Lent || hop.to().equals("cust2"));
    for (int more = 0; more < 8; more++) {
      send("fund1", "borrows-" + more, Side.DELIVER, "beta", 3);
      send("fund2", "queued-" + more, Side.DELIVER, "beta", 4);
    }
    net.pass(5_000);
    net.hold(_ -> true);
    Cards.add(net, "fund1", Cards.of("gamma", 1));

    ByteWriter out = new ByteWriter().writeLong(net.nowMillis);
    net.ledgers.values().forEach(ledger -> out.writeList(ledger.snapshot(), (chunk, _) -> out.writeBytes(chunk)));
    try (var file = new GZIPOutputStream(Files.newOutputStream(Path.of(args[0])))) {
      file.write(out.toArray());
    }
  }

  private void match(String reference, String seller, String buyer) {
    send(seller, reference, Side.DELIVER, buyer, 1);
    send(buyer, reference, Side.RECEIVE, seller, 1);
    net.apply(seller, new Control.Hold(CLIENT, new Reference(reference), true));
    net.pass(3_000);
  }

  private void send(String ledger, String reference, Side side, String other, long units) {
    Order.Settle order = new Order.Settle(side, split(SHARE, units), split(EURO, units), net.in(600_000), Scope.NETWORK, 0, null);
    instruct(ledger, reference, order.named(new PartyNames(null, new PartyName(other), ByName.PLAIN)));
  }

  private Result instruct(String ledger, String reference, Order order) {
    Result result = net.apply(ledger, new Command.Instruct(CLIENT, new Reference(reference), order, net.drawSecret()));
    if (result instanceof Result.Refused) {
      throw new IllegalStateException(reference + " got " + result);
    }
    return result;
  }
}
