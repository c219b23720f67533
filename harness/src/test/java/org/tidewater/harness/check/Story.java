package org.tidewater.harness.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Clue;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Credentialed;
import org.tidewater.harness.history.HistoryEntry.Door;
import org.tidewater.harness.history.HistoryEntry.Drained;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.harness.history.HistoryEntry.Knocked;
import org.tidewater.harness.history.HistoryEntry.Listed;
import org.tidewater.harness.history.HistoryEntry.Presented;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Read;
import org.tidewater.harness.history.HistoryEntry.Response;
import org.tidewater.harness.history.HistoryEntry.Searched;
import org.tidewater.harness.history.HistoryEntry.Site;
import org.tidewater.harness.history.HistoryEntry.Source;
import org.tidewater.harness.history.HistoryEntry.Start;
import org.tidewater.harness.history.HistoryEntry.Streamed;
import org.tidewater.harness.history.HistoryEntry.Submitted;
import org.tidewater.harness.history.HistoryEntry.Surveyed;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.protocol.value.Asset;

/**
 * A small history that keeps every rule, for tests to doctor. Alder and birch sit directly under
 * both roots. Each is funded, and then alder sells birch 10 shares for 7 yen. Times are seconds.
 */
final class Story {
  static final String ISIN = "XS0000000017";
  static final String YEN = "JPY";
  static final int DEADLINE = 40;
  static final int DRAINED = 60;

  static final SentOrder SALE = trade(InstructionRequest.deliver("sale", instant(DEADLINE)), null);
  static final SentOrder PURCHASE =
      trade(
          InstructionRequest.receive("buy", instant(DEADLINE))
              .hold(true)
              .settlementDate(instant(18).toString()),
          "t3");
  static final SentOrder OVERDRAFT =
      new SentOrder.Move(new MoveRequest("big", "f/a", "f/b", YEN, "999"));

  private static final List<Site> SITES =
      List.of(
          new Site("csd", null, null),
          new Site("reserve", null, null),
          new Site("alder", "csd", "reserve"),
          new Site("birch", "csd", "reserve"));

  final List<HistoryEntry> entries = new ArrayList<>();
  private final Map<String, List<Outcome>> events = new HashMap<>();

  Story() {
    add(new Start(History.VERSION, 1, 3, SITES));
    fund("csd", "alder", ISIN, "t1");
    fund("reserve", "birch", YEN, "t2");
    submit("alder", 10, SALE, InstructionStatus.PENDING, true, "t3");
    submit("alder", 11, SALE, InstructionStatus.PENDING, false, "t3");
    submit("birch", 12, PURCHASE, InstructionStatus.HELD, true, null);
    add(new Controlled(call("birch", 1, 17), "buy", Change.RELEASE, null));
    add(new Credentialed(call("alder", 0, 10), "key", false));
    add(new Presented(call("alder", 1, 11), "key", true));
    add(new Presented(failed("alder", 11, ErrorCode.FORBIDDEN), "key", false));
    add(new Credentialed(call("alder", 0, 12), "key", true));
    add(new Presented(failed("alder", 13, ErrorCode.UNAUTHENTICATED), "key", true));
    refuse(
        "alder",
        13,
        trade(InstructionRequest.deliver("sale", instant(41)), null),
        ErrorCode.REFERENCE_CONFLICT);
    refuse("alder", 13, OVERDRAFT, ErrorCode.INSUFFICIENT_BALANCE);
    add(new Fault("wipe_disk", "birch", List.of(0), true, at(14), at(15), at(16)));
    tell("alder", 20, "sale", InstructionStatus.SETTLED);
    add(books("birch", 0, 20.5, 10, 93));
    tell("birch", 21, "buy", InstructionStatus.SETTLED);
    add(books("birch", 0, 25, 10, 93));
    add(lookUp(26, InstructionStatus.SETTLED));
    SentOrder lonely = trade(InstructionRequest.deliver("lonely", instant(DEADLINE)), null);
    submit("alder", 22, lonely, InstructionStatus.PENDING, true, "t4");
    tell("alder", 34, "lonely", InstructionStatus.EXPIRED);
    close();
    add(new Searched("alder", Source.FILES, Clue.MARKER, "alder", true));
    add(new Searched("alder", Source.FILES, Clue.NAME, "csd", true));
    add(new Searched("csd", Source.FILES, Clue.INTERNAL_HASH, "alder", false));
    add(new Searched("alder", Source.FILES, Clue.TOKEN, "alder", false));
    add(new Knocked(Door.API, "alder", "alder", "csd", 0, Response.REFUSED));
    add(new Knocked(Door.PEER, "alder", "alder", "csd", 0, Response.ADMITTED));
  }

  History history() {
    return new History((Start) entries.getFirst(), entries);
  }

  void add(HistoryEntry entry) {
    entries.add(entry);
  }

  static long at(double seconds) {
    return (long) (seconds * 1e6);
  }

  static Instant instant(long seconds) {
    return Instant.ofEpochSecond(seconds);
  }

  static Call call(String ledger, int replica, double seconds) {
    return new Call(ledger, replica, at(seconds), at(seconds) + 1_000, null);
  }

  static Call failed(String ledger, double seconds, ErrorCode code) {
    return new Call(ledger, 0, at(seconds), at(seconds) + 1_000, ApiError.of(code, null, "no"));
  }

  static SentOrder trade(InstructionRequest.Builder party, String ticket) {
    party.leg(Asset.of(ISIN), 10, "f/a").leg(Asset.of(YEN), 7, "f/a");
    return new SentOrder.Instruct(party.ticket(ticket).build());
  }

  void submit(
      String ledger,
      double seconds,
      SentOrder order,
      InstructionStatus status,
      boolean created,
      String ticket) {
    Receipt receipt = new Receipt(order.reference(), status, created, ticket, null);
    add(new Submitted(call(ledger, 0, seconds), order, receipt));
  }

  void refuse(String ledger, double seconds, SentOrder order, ErrorCode code) {
    add(new Submitted(failed(ledger, seconds, code), order, null));
  }

  /** Changes the outcome of a reference wherever an event gives it. */
  void rewrite(String reference, InstructionStatus status) {
    UnaryOperator<Outcome> change =
        old ->
            old.reference().equals(reference)
                ? new Outcome(old.event(), reference, status, old.finishedAt())
                : old;
    entries.replaceAll(entry ->
        switch (entry) {
          case Streamed(String ledger, Integer replica, long at, Outcome outcome) ->
              new Streamed(ledger, replica, at, change.apply(outcome));
          case Listed(Call call, long after, Outcome.Page page) ->
              new Listed(
                  call,
                  after,
                  new Outcome.Page(page.events().stream().map(change).toList(), page.last()));
          default -> entry;
        });
  }

  /** Makes the ordinary stream tell the buyer just after the deadline. */
  void tellBuyerLate() {
    tellAt("birch", "buy", at(DEADLINE) + 1);
  }

  void tellAt(String ledger, String reference, long moment) {
    entries.replaceAll(entry ->
        entry instanceof Streamed event
                && event.ledger().equals(ledger)
                && event.outcome().reference().equals(reference)
            ? new Streamed(ledger, null, moment, event.outcome())
            : entry);
  }

  static Queried lookUp(double seconds, InstructionStatus status) {
    InstructionRequest request = ((SentOrder.Instruct) SALE).request();
    Long event = status.isFinal() ? Long.valueOf(2) : null;
    return new Queried(
        call("alder", 1, seconds),
        "sale",
        false,
        new InstructionState(
            "sale",
            "operator",
            status,
            false,
            false,
            null,
            null,
            null,
            null,
            null,
            "t3",
            null,
            null,
            event,
            null,
            request,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null));
  }

  /** A party's whole ledger, at link position 9. */
  static Read books(String ledger, int replica, double seconds, long shares, long yen) {
    List<BalancePage.Holding> held = List.of(holding(ISIN, shares, 0), holding(YEN, yen, 0));
    return read(call(ledger, replica, seconds), History.WHOLE_LEDGER, held, held, 9);
  }

  static Read read(
      Call call,
      BalanceRequest request,
      List<BalancePage.Holding> totals,
      List<BalancePage.Holding> held,
      long position) {
    List<BalancePage.Account> rows =
        List.of(
            new BalancePage.Account("f", false, held, null),
            new BalancePage.Account("f/a", true, held, null));
    BalancePage.Positions positions = new BalancePage.Positions(position, position);
    return new Read(
        call, request, new BalancePage(request.consistency(), totals, rows, positions, null));
  }

  static BalancePage.Holding holding(String asset, long balance, long locked) {
    return new BalancePage.Holding(
        asset, "" + balance, "" + locked, "" + (balance - locked), "0", "0", 5L);
  }

  static Read root(
      String ledger, int replica, double seconds, String asset, long alder, long birch) {
    List<BalancePage.Account> rows =
        List.of(
            new BalancePage.Account("@alder", true, List.of(holding(asset, alder, 0)), 9L),
            new BalancePage.Account("@birch", true, List.of(holding(asset, birch, 0)), 9L));
    return new Read(
        call(ledger, replica, seconds),
        History.WHOLE_LEDGER,
        new BalancePage(
            Consistency.FRESH,
            List.of(holding(asset, alder + birch, 0)),
            rows,
            new BalancePage.Positions(null, null),
            null));
  }

  static Surveyed status(Call call, boolean leader, long lastEvent, int locks, String hash) {
    return new Surveyed(
        call,
        new LedgerStatus(
            call.ledger(),
            call.replica(),
            leader ? LedgerStatus.Phase.LEADER : LedgerStatus.Phase.FOLLOWER,
            0,
            1,
            50,
            0,
            lastEvent,
            false,
            Map.of(),
            List.of(),
            new LedgerStatus.Work(1, 0, 0, locks, 0, 0, 0, 1, 0, 0, 0, 0, 0),
            null,
            hash));
  }

  private void fund(String root, String party, String asset, String ticket) {
    submit(
        root,
        1,
        new SentOrder.Issue(new SupplyRequest("issue", "own", asset, "100")),
        InstructionStatus.PENDING,
        true,
        null);
    tell(root, 2, "issue", InstructionStatus.SETTLED);
    InstructionRequest.Builder receipt = InstructionRequest.receive("in", instant(DEADLINE));
    InstructionRequest.Builder payment = InstructionRequest.deliver("out", instant(DEADLINE));
    receipt.leg(Asset.of(asset), 100, "f/a");
    payment.leg(Asset.of(asset), 100, "own").ticket(ticket);
    submit(
        party, 3, new SentOrder.Instruct(receipt.build()), InstructionStatus.PENDING, true, ticket);
    submit(root, 4, new SentOrder.Instruct(payment.build()), InstructionStatus.PENDING, true, null);
    tell(root, 5, "out", InstructionStatus.SETTLED);
    tell(party, 5, "in", InstructionStatus.SETTLED);
  }

  private void tell(String ledger, int seconds, String reference, InstructionStatus status) {
    List<Outcome> told = events.computeIfAbsent(ledger, _ -> new ArrayList<>());
    told.add(new Outcome(told.size() + 1, reference, status, instant(seconds)));
    add(new Streamed(ledger, null, at(seconds), told.getLast()));
  }

  private void close() {
    add(new Drained(at(DRAINED)));
    for (int replica = 0; replica < 3; replica++) {
      add(root("csd", replica, DRAINED, ISIN, 90, 10));
      add(root("reserve", replica, DRAINED, YEN, 7, 93));
      add(books("alder", replica, DRAINED, 90, 7));
      add(books("birch", replica, DRAINED, 10, 93));
      for (Site site : SITES) {
        Call call = call(site.name(), replica, DRAINED);
        List<Outcome> told = events.get(site.name());
        add(new Listed(call, 0, new Outcome.Page(told, told.size())));
        add(status(call, replica == 0, told.size(), 0, "same"));
      }
    }
  }
}
