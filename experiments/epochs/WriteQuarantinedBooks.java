package org.tidewater.ledger;

import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.command.*;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Wrote the samples of OldQuarantineTest. Compile it beside the ledger's tests at 6aef3980, and
 * give it the folder. Each file has a snapshot of beta, and then the instructions that it was sent.
 */
class WriteQuarantinedBooks extends RebuildFixture {
  static final AccountPath OTHER = new AccountPath("other");
  final List<Command> sent = new ArrayList<>();
  final Deadline deadline = net.in(600_000);

  WriteQuarantinedBooks() {
    super(Cards.withInstitutionKeys(TestNetwork.standard()));
  }

  public static void main(String[] args) throws IOException {
    new WriteQuarantinedBooks().write(Path.of(args[0]));
    new WriteQuarantinedBooks().writeHalfFound(Path.of(args[0]));
  }

  void writeHalfFound(Path folder) throws IOException {
    fundAndBackUp();
    net.fund("beta", SHARE, 40);
    backUp();
    instruct("sale", order(Side.DELIVER, 40, MAIN));
    Ticket ticket = net.ledgers.get("beta").lookUp(CLIENT, new Reference("sale")).ticket();
    net.instruct("gamma", order(Side.RECEIVE, 40, MAIN).withTicket(ticket));
    net.pass(2_000);
    lies.put("cust2", _ -> List.of());
    rebuild("beta");
    net.apply("beta", sent.getFirst());
    send(new Control.Hold(CLIENT, new Reference("sale"), false));
    goOn("beta");
    save(folder.resolve("half-found"));
  }

  void write(Path folder) throws IOException {
    fundAndBackUp();
    Cards.add(net, "alpha", Cards.newest(net, "beta"));
    Cards.add(net, "beta", Cards.newest(net, "alpha"));
    net.apply("beta", new Command.Open(OTHER));
    net.pass(3_000);
    instruct("in-backup", named(Side.RECEIVE, 7, 0));
    backUp();

    Ticket ticket = net.instruct("alpha", order(Side.DELIVER, 40, MAIN)).ticket();
    instruct("mistake", order(Side.RECEIVE, 40, MAIN).withTicket(ticket).deferred(SettlementDate.NONE, true));
    send(new Control.Hold(CLIENT, new Reference("mistake"), true));
    send(new Command.Cancel(CLIENT, new Reference("mistake")));
    instruct("right", order(Side.RECEIVE, 40, OTHER).withTicket(ticket));
    instruct("move", new Order.Move(MAIN, OTHER, new Leg(SHARE, new Amount(5))));
    instruct("amended", named(Side.RECEIVE, 8, 0));
    instruct("amended", named(Side.RECEIVE, 9, 1));
    instruct("internal", new Order.Settle(Side.RECEIVE, null, TestNetwork.split(EURO, 5), deadline, Scope.internal(0), 0, null));
    send(new Command.Cancel(CLIENT, new Reference("internal")));
    SettlementDate day = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 2);
    instruct("dated", named(Side.DELIVER, 3, 0).deferred(day, false).ending(new Until.CutOff(day)));
    List<Command> again = List.copyOf(sent.subList(1, sent.size()));
    net.instruct("alpha", order(Side.DELIVER, 1, MAIN).named(names("beta", 0)));
    instruct("unsent", named(Side.RECEIVE, 1, 0));
    net.pass(10_000);

    begin("beta");
    hear("beta", "cust2");
    net.afterEach = _ -> saveOnceBooking(folder);
    hear("beta", "bank2");
    net.afterEach = _ -> {};
    net.pass(5_000);
    again.forEach(request -> net.apply("beta", request));
    save(folder.resolve("in-quarantine"));

    goOn("beta");
    instruct("new", new Order.Settle(Side.RECEIVE, null, TestNetwork.split(EURO, 6), deadline, Scope.NETWORK, 0, null));
    save(folder.resolve("after-quarantine"));
    for (String name : "in-backup mistake right amended internal dated new".split(" ")) {
      System.out.println(name + " " + net.ledgers.get("beta").lookUp(CLIENT, new Reference(name)).standing().cause());
    }
    System.out.println(net.ledgers.get("beta").proposals().waiting("", net.nowMillis).count() + " moves wait");
  }

  void saveOnceBooking(Path folder) {
    if (net.ledgers.get("beta").rebuild().isBooking()) {
      net.afterEach = _ -> {};
      try {
        save(folder.resolve("in-rebuild"));
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
  }

  void save(Path file) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeList(net.ledgers.get("beta").snapshot(), (chunk, to) -> to.writeBytes(chunk));
    out.writeList(sent.stream().filter(Command.Instruct.class::isInstance).toList(), CommandCodec::write);
    Files.write(file, out.toArray());
  }

  void send(Command request) {
    sent.add(request);
    net.apply("beta", request);
    net.pass(2_000);
  }

  void instruct(String name, Order order) {
    send(new Command.Instruct(CLIENT, new Reference(name), order, net.drawSecret()));
  }

  Order.Settle named(Side side, long shares, int amendment) {
    return order(side, shares, MAIN).named(names("alpha", amendment));
  }

  static PartyNames names(String counterparty, int amendment) {
    return new PartyNames(null, new PartyName(counterparty), new ByName(null, 0, amendment, 0));
  }

  Order.Settle order(Side side, long shares, AccountPath account) {
    return new Order.Settle(side, Split.of(SHARE, new Amount(shares), account), TestNetwork.split(EURO, 10 * shares), deadline, Scope.NETWORK, 0, null);
  }
}
