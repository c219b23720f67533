package org.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.rebuild.OwnJournalSearch;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tolerance;
import org.tidewater.protocol.value.Via;

/** A funded network with a backup of each ledger, any of which a test can lose and rebuild. */
abstract class RebuildFixture {
  static final Bulletin EXACT = new Bulletin.Tolerances(List.of(new Tolerance(EURO, 0, 0, 0)));

  final TestNetwork net;
  final Map<String, List<byte[]>> backups = new HashMap<>();

  /** What each neighbour makes of its own testimony. */
  final Map<String, UnaryOperator<List<Testimony.Item>>> lies = new HashMap<>();

  /** Otherwise a parent that lies leaves out the totals that would give it away. */
  boolean statesTotalsWithLies;

  /** Otherwise a liar does not say how far its page is complete, as at level 2. */
  boolean booksLiesInStep;

  RebuildFixture() {
    this(TestNetwork.standard());
  }

  RebuildFixture(TestNetwork net) {
    this.net = net;
  }

  @BeforeEach
  void fundAndBackUp() {
    net.bids = true;
    net.ledgers.keySet().forEach(name -> net.apply(name, new Command.SealKey(net.drawSecret())));
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 1_000);
    net.fund("gamma", EURO, 1_000);
    backUp();
  }

  void backUp() {
    net.acknowledgeAll();
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
  }

  void publish(Bulletin bulletin) {
    assertThat(net.apply("M", new Command.Publish(bulletin, Revision.ANY))).isEqualTo(Result.DONE);
    net.pass(1_000);
  }

  static Bulletin closedOn(int day) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    return new BusinessCalendar(
        usual.zone(), usual.offsets(), usual.weekdays(), List.of(day), usual.hours());
  }

  Handle trade(String buyer, long shares, long cents) {
    Handle sale = net.sell("alpha", shares, cents);
    net.run();
    Handle purchase = net.buy(buyer, sale);
    net.run();
    return purchase;
  }

  /** Returns the payer's side of a payment of 50. */
  Handle pay(String payer, String receiver) {
    Handle receipt = net.expect(receiver, EURO, 50);
    net.run();
    Handle payment = net.buy(payer, receipt);
    net.run();
    return payment;
  }

  /** As its desk does, which knows that it has used the ticket only once. */
  Result claim(Handle purchase) {
    return claimAsCertain(
        purchase.ledger,
        new Command.Instruct(CLIENT, purchase.first.reference(), purchase.first.order(), null));
  }

  Result claim(String ledger, Command.Instruct request) {
    return claim(ledger, new Command.Claim(request));
  }

  Result claimAsCertain(String ledger, Command.Instruct request) {
    return claim(ledger, new Command.Claim(request, true));
  }

  /** Claims it again once the parents have had time to answer, if they had to be asked. */
  private Result claim(String ledger, Command.Claim claim) {
    Result result = net.apply(ledger, claim);
    if (!result.equals(refused(Refusal.STILL_SOUGHT))) {
      return result;
    }
    net.run();
    return net.apply(ledger, claim);
  }

  /** As in books that 0.4.0 began. The section's one byte follows its tag and its length. */
  static List<byte[]> withoutTicketMarks(List<byte[]> snapshot) {
    return snapshot.stream()
        .map(chunk ->
            new String(chunk, ISO_8859_1)
                .replaceFirst("(?s)(ticket-marks.{4})\1", "$1\0")
                .getBytes(ISO_8859_1))
        .toList();
  }

  static Result refused(Refusal reason) {
    return new Result.Refused(reason, Field.NONE);
  }

  static void assertSettled(Result answer) {
    assertThat(answer).extracting("instruction.status").isEqualTo(Status.SETTLED);
  }

  /** Goes back to its backup, which every neighbour then confirms. */
  void restore(String ledger) {
    net.goBack(ledger, backups.get(ledger));
    net.apply(ledger, new Command.Restored(List.of(), net.nowMillis));
    net.ledgers
        .get(ledger)
        .config()
        .neighbours()
        .forEach(one -> net.apply(ledger, new Command.Compared(one, 0, 0)));
    while (net.ledgers.get(ledger).rebuild().needsSteps()) {
      net.restoreTwin(ledger);
      net.apply(ledger, new Rebuilding.BookMore(500));
    }
    net.restoreTwin(ledger);
  }

  void begin(String lost) {
    net.goBack(lost, backups.get(lost));
    net.apply(lost, new Command.Restored());
    net.apply(lost, new Rebuilding.Begin(net.nowMillis, List.of()));
  }

  void rebuild(String lost, String... gone) {
    begin(lost);
    net.hold(_ -> false);
    for (LedgerName neighbour : net.ledgers.get(lost).rebuild().absent()) {
      net.restoreTwin(lost);
      if (List.of(gone).contains(neighbour.value())) {
        net.apply(lost, new Command.Excused(neighbour));
        workOn(lost);
      } else {
        hear(lost, neighbour.value());
      }
    }
    assertThat(net.ledgers.get(lost).recovery().isServing()).isTrue();
    net.restoreTwin(lost);
    net.run();
  }

  void rebuildTogether(List<String> lost, String... gone) {
    rebuildAsFarAsPossible(lost, gone);
    assertThat(lost).allMatch(one -> net.ledgers.get(one).recovery().isServing());
  }

  /** One whose parent holds a record of its is not answered yet. */
  void rebuildAsFarAsPossible(List<String> lost, String... gone) {
    lost.forEach(this::begin);
    for (String child : gone) {
      lost.forEach(one -> net.apply(one, new Command.Excused(new LedgerName(child))));
    }
    askAgain(lost, gone);
  }

  void askAgain(List<String> lost, String... gone) {
    for (int round = 0; round < 2 * lost.size(); round++) {
      for (String one : lost) {
        net.ledgers.get(one).rebuild().absent().stream()
            .filter(witness -> !List.of(gone).contains(witness.value()))
            .forEach(witness -> hearIfReady(one, witness));
        workOn(one);
      }
      net.pass(1_000);
    }
  }

  private void hearIfReady(String lost, LedgerName witness) {
    LedgerName asker = new LedgerName(lost);
    Testimony.Request request = net.ledgers.get(lost).rebuild().requestTo(witness);
    if (request == null) {
      return;
    }
    Ledger books = net.ledgers.get(witness.value());
    if (books.rebuild().needsCut(asker, request)) {
      net.apply(witness.value(), new Rebuilding.Cut(asker, request));
    }
    Deposition deposition = books.rebuild().answer(asker, request, books::postings);
    if (deposition != null) {
      net.apply(
          lost, new Rebuilding.Heard(witness, request.id(), saidBy(witness.value(), deposition)));
      workOn(lost);
    }
  }

  /** What a leader does between the answers. */
  void workOn(String lost) {
    Ledger books = net.ledgers.get(lost);
    OwnJournalSearch search = books.rebuild().recollection().search(books.postings());
    search.read();
    Stream.generate(search::nextPage)
        .takeWhile(Objects::nonNull)
        .forEach(page -> net.apply(lost, page));
    while (books.rebuild().isBooking()) {
      net.restoreTwin(lost);
      net.apply(lost, new Rebuilding.BookMore(3));
    }
  }

  void hear(String lost, String witness) {
    LedgerName asker = new LedgerName(lost);
    Testimony.Request request = net.ledgers.get(lost).rebuild().requestTo(new LedgerName(witness));
    net.apply(witness, new Rebuilding.Cut(asker, request));
    net.restoreTwin(witness);
    net.run();
    Ledger books = net.ledgers.get(witness);
    Deposition deposition = books.rebuild().answer(asker, request, books::postings);
    net.apply(
        lost,
        new Rebuilding.Heard(new LedgerName(witness), request.id(), saidBy(witness, deposition)));
    workOn(lost);
  }

  private Testimony saidBy(String witness, Deposition deposition) {
    deposition.read();
    Testimony truth = deposition.nextPage();
    if (!lies.containsKey(witness)) {
      return truth;
    }
    var isTotal =
        truth.atLevel(2).items().stream()
            .collect(Collectors.partitioningBy(Testimony.Total.class::isInstance));
    List<Testimony.Item> said = new ArrayList<>(lies.get(witness).apply(isTotal.get(false)));
    said.addAll(statesTotalsWithLies ? isTotal.get(true) : List.of());
    if (booksLiesInStep) {
      truth.items().stream().filter(Testimony.Through.class::isInstance).forEach(said::add);
    }
    return new Testimony(said, truth.end());
  }

  /** Postings with no via or seal, as an earlier rebuild can leave them. */
  static List<Testimony.Item> withoutMarks(List<Testimony.Item> postings) {
    return postings.stream()
        .map(Testimony.Posted.class::cast)
        .<Testimony.Item>map(
            one -> new Testimony.Posted(one.position(), one.settlement(), Via.NONE, Seal.NONE))
        .toList();
  }

  /** Once no attempt of the lost books can be tried again. */
  void goOn(String ledger) {
    net.apply(ledger, new Command.ClearAlarms(net.ledgers.get(ledger).alarmRevision()));
    net.pass(6_000);
  }

  /** From the journal, since a read is refused while the omnibus is in doubt. */
  long omnibus(String ledger, String child, Asset asset) {
    Postings postings = net.ledgers.get(ledger).postings();
    long balance = 0;
    for (var lines = new JournalLines(postings.tape(), postings.checkpoints().getFirst());
        lines.hasNext(); ) {
      if (lines.next() instanceof JournalLine.Posting one
          && one.account().equals(AccountPath.omnibusOf(new LedgerName(child)))
          && one.asset().equals(asset)) {
        balance = one.balance();
      }
    }
    return balance;
  }

  Balances read(String ledger, AccountPath account, Asset asset) {
    return net.ledgers.get(ledger).balances(new BalanceQuery(account, null, asset, 0, null, 1));
  }
}
