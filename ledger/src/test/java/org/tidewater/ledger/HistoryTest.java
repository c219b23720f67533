package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.posting.Checkpoint;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Notices.Notice;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** Finished instructions and postings on tapes, against naive lists of the same. */
class HistoryTest {
  private static final long DAY_MILLIS = 24 * 3_600_000L;
  private static final Limits LIMITS = Limits.DEFAULT.withHistory(10 * DAY_MILLIS, 512);

  private final CountingShelf shelf = new CountingShelf();
  private final LedgerConfig config = TestNetwork.standard(LIMITS).ledgers.get("C").config();
  private final Random random = new Random(7);
  private Ledger ledger = new Ledger(config, shelf, Salt.NONE);
  private long nowMillis = 1_800_000_000_000L;
  private int references;

  private record Change(long timeMillis, AccountPath account, long amount) {}

  @Test
  void streamsAtAnyPaceAreToldTheSameAndOneThatKeepsUpReadsNoPage() {
    ledger.apply(nowMillis, new Command.Open(MAIN));
    ClientId client = new ClientId("desk");
    List<Notice> told = new ArrayList<>(List.of(Notice.of(instruct(client, issue(MAIN, 1)))));
    List<Notice> prompt = new ArrayList<>(ledger.notices(client, 0, 1).notices());
    List<Notice> slow = new ArrayList<>();
    // The longest is more than is kept for a stream that has stopped asking.
    for (int burst : List.of(1, 700, 3, 20_000, 2_000, 5)) {
      for (int i = 0; i < burst; i++) {
        told.add(Notice.of(instruct(client, issue(MAIN, 1))));
      }
      long readsBefore = shelf.reads;
      while (prompt.size() < told.size()) {
        prompt.addAll(ledger.notices(client, prompt.size(), 500).notices());
      }
      assertThat(shelf.reads > readsBefore).isEqualTo(burst == 20_000);
      slow.addAll(ledger.notices(client, slow.size(), 300).notices());
    }
    assertThat(prompt).isEqualTo(told);
    assertThat(slow).hasSizeGreaterThan(1_000).isEqualTo(told.subList(0, slow.size()));
  }

  @Test
  void aStepThroughAQuietClientsEventsReadsFewPages() {
    ledger.apply(nowMillis, new Command.Open(MAIN));
    ClientId quiet = new ClientId("quiet");
    for (int i = 0; i < 40_000; i++) {
      instruct(i % 20 == 0 ? quiet : new ClientId("busy"), issue(MAIN, 1));
    }

    assertThat(ledger.someEvents(quiet, 0, 2_000).outcomes()).hasSize(512);
    assertThat(ledger.notices(quiet, 0, 2_000).notices()).hasSize(512);
  }

  @Test
  void everyReferenceAndEventIsFoundAndNewOnesHardlyReadTheDisk() {
    ledger.apply(nowMillis, new Command.Open(MAIN));
    Map<ClientId, List<Instruction>> told = new LinkedHashMap<>();
    int count = 50_000;
    for (int i = 0; i < count; i++) {
      // Some clients have several events on a page, and some go many pages without one.
      ClientId client =
          new ClientId("desk-" + Integer.numberOfTrailingZeros(random.nextInt(1_024)));
      told.computeIfAbsent(client, _ -> new ArrayList<>()).add(instruct(client, issue(MAIN, 1)));
    }
    assertThat(shelf.reads).isLessThan(count / 1_000);
    assertThat(ledger.snapshot().stream().mapToInt(chunk -> chunk.length).sum()).isLessThan(8_192);

    for (Ledger books :
        List.of(ledger, Ledger.restore(config, ledger.snapshot(), shelf, Salt.NONE))) {
      told.forEach((client, outcomes) -> {
        assertThat(books.events(client, 0, count).outcomes()).isEqualTo(outcomes);
        for (Instruction outcome : outcomes) {
          assertThat(books.lookUp(client, outcome.reference())).isEqualTo(outcome);
          assertThat(books.events(client, outcome.event() - 1, 1).outcomes())
              .containsExactly(outcome);
          assertThat(books.lookUp(new ClientId("other"), outcome.reference())).isNull();
        }
      });
    }
  }

  @Test
  void anyKeptPeriodIsStatedExactlyWhileOldPagesGo() {
    List<AccountPath> accounts = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (int step = 0; step < 30_000; step++) {
      nowMillis += random.nextInt(10) == 0 ? random.nextInt(2_000_000) : 0;
      if (step % 100 == 0) {
        accounts.add(new AccountPath("fund-" + random.nextInt(4) + "/desk-" + step));
        ledger.apply(nowMillis, new Command.Open(accounts.getLast()));
      }
      changeSomething(accounts, changes);
      if (step % 499 == 0) {
        ledger = Ledger.restore(config, ledger.snapshot(), shelf, Salt.NONE);
      }
    }
    Postings postings = ledger.postings();
    assertThat(nowMillis - postings.keptFromMillis()).isBetween(10 * DAY_MILLIS, 12 * DAY_MILLIS);
    assertThat(ledger.extents().getLast().first()).isPositive();
    assertThat(new Auditor(ledger.export(), List.of()).findings().failed()).isEmpty();

    for (Checkpoint checkpoint : postings.checkpoints()) {
      for (long fromMillis :
          List.of(checkpoint.fromMillis(), checkpoint.fromMillis() + 9_000_000)) {
        AccountPath group = new AccountPath("fund-" + random.nextInt(4));
        assertStated(new StatementQuery(group, null, fromMillis, fromMillis + DAY_MILLIS), changes);
      }
    }
  }

  /** Accounts are often emptied, because a checkpoint has no line for those. */
  private void changeSomething(List<AccountPath> accounts, List<Change> changes) {
    AccountPath from = accounts.get(random.nextInt(accounts.size()));
    AccountPath to = accounts.get(random.nextInt(accounts.size()));
    Balances.Page held =
        (Balances.Page) ledger.balances(new BalanceQuery(from, null, EURO, 0, null, 1));
    long units = held.totals().isEmpty() ? 0 : held.totals().getFirst().balance().units();
    if (units > 0 && !from.equals(to)) {
      instruct(TestNetwork.CLIENT, new Order.Move(from, to, new Leg(EURO, new Amount(units))));
      changes.add(new Change(nowMillis, from, -units));
      changes.add(new Change(nowMillis, to, units));
    } else {
      instruct(TestNetwork.CLIENT, issue(to, 5));
      changes.add(new Change(nowMillis, to, 5));
    }
  }

  private void assertStated(StatementQuery query, List<Change> all) {
    List<Change> changes =
        all.stream().filter(it -> query.account().contains(it.account())).toList();
    StatementReader reader = new StatementReader(ledger.postings(), query);
    assertThat(reader.balances().get(EURO)).isEqualTo(sumBefore(query.fromMillis(), changes));
    List<Change> stated = new ArrayList<>();
    for (JournalLine.Posting next = reader.nextMovement();
        next != null;
        next = reader.nextMovement()) {
      stated.add(new Change(next.timeMillis(), next.account(), next.amount()));
    }
    assertThat(stated)
        .isEqualTo(
            changes.stream()
                .filter(it ->
                    it.timeMillis() >= query.fromMillis() && it.timeMillis() < query.toMillis())
                .toList());
    assertThat(reader.balances().get(EURO)).isEqualTo(sumBefore(query.toMillis(), changes));
  }

  private static long sumBefore(long millis, List<Change> changes) {
    return changes.stream().filter(it -> it.timeMillis() < millis).mapToLong(Change::amount).sum();
  }

  private static Order issue(AccountPath account, long units) {
    return new Order.Issue(account, new Leg(EURO, new Amount(units)));
  }

  private Instruction instruct(ClientId client, Order order) {
    Command request = new Command.Instruct(client, new Reference("r" + references++), order, null);
    return ((Result.Accepted) ledger.apply(nowMillis, request)).instruction();
  }
}
