package org.tidewater.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.audit.Findings.Check;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.Checkpoint;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.WrittenJournal;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * An operator writes its export line by line, so its chain is sound and its books equal its
 * postings. Its one parent is a custodian, which has sent it 100 shares.
 */
class ForgedJournalTest {
  private static final LedgerName LEDGER = new LedgerName("alpha");
  private static final LedgerName CUSTODIAN = new LedgerName("custodian");
  private static final Asset SHARE = Asset.of("US0378331005");
  private static final Asset OTHER_SHARE = Asset.of("GB0002634946");
  private static final Secret SECRET = new Secret(1, 2, 3, 4);
  private static final Cause MOVE = new Cause(Cause.Kind.MOVE, null, null, 0, 0);
  private static final String DEBITS_HASH = new Secret(5, 6, 7, 8).hash().toString();
  private static final long AFTER_A_CUT = Stragglers.FIRST_CUT_POSITION + 9;

  private final WrittenJournal journal = new WrittenJournal();
  private final Map<AccountPath, Map<Asset, Long>> books = new TreeMap<>();
  private Checkpoint start = new Checkpoint(0, 0);
  private final List<Settlement> parents =
      new ArrayList<>(List.of(new Settlement(1, SHARE, 100, SECRET.hash().toString())));
  private final List<Settlement> inSuspense = new ArrayList<>();
  private long received = 9;
  private long sharedThrough = Heading.Parent.UNCUT;
  private int beforeStatement;
  private long nowMillis = 1_000;
  private long sequence;

  @Test
  void whatIsNotForgedPasses() {
    post("a", SHARE, 60, settledAt(1));
    post("b", SHARE, 40, settledAt(1));
    move("a", "b", 5);
    beginAtCheckpoint();
    ChainHead kept = head();
    move("b", "a", 1);

    assertThat(failed(kept)).isEmpty();
  }

  @Test
  void aBlockCannotTurnOneAssetIntoAnother() {
    post("a", SHARE, 1, settledAt(1));
    post("a", OTHER_SHARE, 99, settledAt(1));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void valueCannotComeFromAParentThatIsNotThere() {
    post("a", SHARE, 100, settledAt(1));
    post("a", Asset.of("USD"), 1_000_000, settledAt(2));
    assertThat(failed()).containsExactly(Check.CONSERVATION);
  }

  @Test
  void valueThatIsCreatedAndLaterDestroyedIsSeen() {
    post("a", SHARE, 100, settledAt(1));
    post("b", SHARE, 500, MOVE);
    nowMillis += 86_400_000;
    post("b", SHARE, -500, MOVE);
    assertThat(failed()).containsExactly(Check.CONSERVATION);
  }

  @Test
  void creditsThatWrapRoundToNothingAreRefused() {
    post("a", SHARE, 100, settledAt(1));
    post("b", SHARE, Long.MAX_VALUE, MOVE);
    post("c", SHARE, Long.MAX_VALUE, MOVE);
    post("d", SHARE, 2, MOVE);
    assertThatThrownBy(this::failed).hasMessageContaining("63 bits");
  }

  @Test
  void anOpeningBalanceCannotBeBelowZero() {
    post("a", SHARE, 100, settledAt(1));
    held("a").put(SHARE, 1_100L);
    held("b").put(SHARE, -1_000L);
    beginAtCheckpoint();
    assertThat(failed()).containsExactly(Check.BALANCES);
  }

  @Test
  void balancesCannotBeStatedAfreshAfterAKeptHead() {
    post("a", SHARE, 100, settledAt(1));
    ChainHead kept = head();
    books.put(new AccountPath("b"), books.remove(new AccountPath("a")));
    beginAtCheckpoint();

    assertThat(failed()).isEmpty();
    assertThat(failed(kept)).containsExactly(Check.CHAIN);
  }

  @Test
  void anExportFromTheBeginningCannotSkipItsFirstPostings() {
    post("a", SHARE, 100, MOVE);
    books.clear();
    start = new Checkpoint(head().end(), 0);
    post("b", SHARE, 100, settledAt(1));
    assertThatThrownBy(this::failed).hasMessageContaining("impossible");
  }

  @Test
  void theOpeningCheckpointMustEnd() {
    post("a", SHARE, 100, settledAt(1));
    start = new Checkpoint(head().end(), nowMillis);
    journal.add(new JournalLine.CheckpointBegun());
    move("a", "b", 5);
    assertThatThrownBy(this::failed).hasMessageContaining("never ends");
  }

  @Test
  void aHeadCannotPutLinesIntoTheReport() {
    assertThatThrownBy(() -> new ChainHead(1, "0".repeat(55) + "\nVERIFIED"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aDebitInSuspenseExcusesTheSettlementThatItIs() {
    lackADebit();
    assertThat(failed()).containsExactly(Check.PARENT);

    inSuspense.add(new Settlement(2, SHARE, -30, DEBITS_HASH));
    assertThat(failed()).isEmpty();
  }

  @Test
  void andSoItDoesIfTheStatementOpensAfterIt() {
    lackADebit();
    inSuspense.add(parents.getLast());
    beforeStatement = 2;
    assertThat(failed()).isEmpty();
  }

  @Test
  void butNotOneOfAnotherAmount() {
    lackADebit();
    inSuspense.add(new Settlement(2, SHARE, -3, DEBITS_HASH));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void norOneUnderAnotherHash() {
    lackADebit();
    inSuspense.add(new Settlement(2, SHARE, -30, SECRET.hash().toString()));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void aDebitThatTheParentNeverBookedCannotBeInSuspense() {
    post("a", SHARE, 100, settledAt(1));
    inSuspense.add(new Settlement(2, SHARE, -30, DEBITS_HASH));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void norCanOneBeThereTwice() {
    lackADebit();
    inSuspense.addAll(List.of(parents.getLast(), parents.getLast()));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void aCreditCannotBeLeftOutAsIfItWereADebitInSuspense() {
    post("a", SHARE, 100, settledAt(1));
    parents.add(new Settlement(2, SHARE, 30, DEBITS_HASH));
    inSuspense.add(parents.getLast());
    assertThat(failed()).containsExactly(Check.CONSERVATION);
  }

  @Test
  void aSettlementThatWasSentAgainAfterACutHasItsNewPosition() {
    cutAfter(1);
    post("a", SHARE, 100, settledAt(AFTER_A_CUT));
    assertThat(failed()).isEmpty();
  }

  @Test
  void oneThatTheOldBooksHadKeepsItsPosition() {
    cutAfter(1);
    post("a", SHARE, 100, settledAt(2));
    assertThat(failed()).containsExactly(Check.PARENT);
  }

  @Test
  void oneThatTheyLackedMayHaveAnother() {
    cutAfter(0);
    post("a", SHARE, 100, settledAt(2));
    assertThat(failed()).isEmpty();
  }

  private void cutAfter(long position) {
    sharedThrough = position;
    received = AFTER_A_CUT;
  }

  private void lackADebit() {
    post("a", SHARE, 100, settledAt(1));
    parents.add(new Settlement(2, SHARE, -30, DEBITS_HASH));
  }

  private static Cause settledAt(long parentPosition) {
    return new Cause(
        Cause.Kind.TRANSFER, null, new Cause.Proof(SECRET.hash(), SECRET), parentPosition, 0);
  }

  private void move(String from, String to, long amount) {
    nowMillis++;
    post(from, SHARE, -amount, MOVE);
    post(to, SHARE, amount, MOVE);
  }

  private void post(String account, Asset asset, long amount, Cause cause) {
    long balance = held(account).merge(asset, amount, Long::sum);
    journal.add(
        new JournalLine.Posting(
            ++sequence, nowMillis, new AccountPath(account), asset, amount, balance, cause));
  }

  private Map<Asset, Long> held(String account) {
    return books.computeIfAbsent(new AccountPath(account), _ -> new TreeMap<>());
  }

  /** Drops what came before, as if its keeping time had passed. */
  private void beginAtCheckpoint() {
    start = new Checkpoint(head().end(), ++nowMillis);
    journal.add(new JournalLine.CheckpointBegun());
    balances().forEach(journal::add);
    journal.add(new JournalLine.CheckpointEnded());
  }

  private List<JournalLine.Carried> balances() {
    List<JournalLine.Carried> lines = new ArrayList<>();
    books.forEach((account, held) ->
        held.forEach(
            (asset, balance) -> lines.add(new JournalLine.Carried(account, asset, balance))));
    lines.removeIf(line -> line.balance() == 0);
    return lines;
  }

  private ChainHead head() {
    FrozenTape tape = journal.freeze();
    return ChainHead.of(tape.end(), tape.pages().apply(tape.pageOf(tape.end())), tape.pageBytes());
  }

  private Set<Check> failed(ChainHead... kept) {
    Auditor auditor = new Auditor(export(), List.of(kept));
    auditor.reconcile(
        new ParentStatement(
            CUSTODIAN,
            AccountPath.omnibusOf(LEDGER),
            null,
            beforeStatement == 0,
            received,
            total(parents.subList(0, beforeStatement)),
            parents.listIterator(beforeStatement),
            () -> total(parents)));
    return auditor.findings().failed();
  }

  private static Map<Asset, Long> total(List<Settlement> settlements) {
    return Map.of(SHARE, settlements.stream().mapToLong(Settlement::amount).sum());
  }

  private List<byte[]> export() {
    FrozenTape tape = journal.freeze();
    List<Heading.Parent> links =
        List.of(new Heading.Parent(Tree.SECURITIES, CUSTODIAN, received, sharedThrough));
    ByteWriter stated = new ByteWriter();
    balances().forEach(line -> Export.writeBalance(line, stated));
    List<byte[]> blocks = new ArrayList<>();
    blocks.add(
        new Heading(
                true,
                LEDGER,
                nowMillis,
                links,
                1,
                inSuspense.isEmpty() ? 0 : 1,
                tape.pageBytes(),
                start,
                head())
            .toBytes());
    blocks.add(stated.toArray());
    if (!inSuspense.isEmpty()) {
      blocks.add(new ByteWriter().writeList(inSuspense, Settlement::write).toArray());
    }
    for (long page = tape.pageOf(start.address()); page <= tape.pageOf(tape.end()); page++) {
      blocks.add(tape.pages().apply(page));
    }
    return blocks.stream().gather(Seal.appended()).toList();
  }
}
