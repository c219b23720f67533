package org.tidewater.ledger.audit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.protocol.value.Asset;

/**
 * Checks an export with nothing but itself and the parents' statements. It reads the export once,
 * and once more for each statement, and holds one figure for each balance.
 *
 * <p>An export that cannot be read at all throws {@link MalformedException}.
 */
public final class Auditor {
  private final Iterable<byte[]> export;
  private final Findings findings = new Findings();
  private final Heading heading;

  /** The ledger's total in each asset where the export begins, which is its omnibus there. */
  private final Map<Asset, Long> openingTotals;

  private final int balances;
  private final List<Settlement> unbooked;
  private long postings;
  private long secrets;

  /**
   * Makes every check but the parents'. The journal must continue each of the {@code known} heads.
   */
  public Auditor(Iterable<byte[]> export, List<ChainHead> known) {
    this.export = export;
    ExportReader reader = new ExportReader(export, known, findings);
    heading = reader.heading();
    Recount recount = new Recount(!heading.isWhole(), findings);
    Conservation conservation = new Conservation(heading.parents(), findings);
    long believedThrough = 0;
    for (JournalLines lines = reader.lines(); lines.hasNext(); ) {
      JournalLine line = lines.next();
      if (recount.isOpening()) {
        believedThrough = lines.address();
      }
      recount.read(line);
      if (line instanceof JournalLine.Posting posting) {
        postings++;
        conservation.read(posting);
        checkSecret(posting);
      }
    }
    reader.finish();
    requireCovered(known, believedThrough);
    recount.close(reader.closingBalances());
    balances = reader.closingBalances().size();
    openingTotals = conservation.close(reader.closingBalances(), reader.unbooked());
    unbooked = reader.unbooked();
  }

  /**
   * The opening balances are believed, so a head from before their end would not vouch for them.
   */
  private void requireCovered(List<ChainHead> known, long believedThrough) {
    for (ChainHead head : known) {
      if (head.end() < believedThrough || head.end() > heading.head().end()) {
        findings.fault(Findings.Check.CHAIN, "this export does not cover the head " + head);
      }
    }
  }

  private void checkSecret(JournalLine.Posting posting) {
    Cause cause = posting.cause();
    if (cause.kind() == Cause.Kind.TRADE || cause.kind() == Cause.Kind.TRANSFER) {
      secrets++;
      Cause.Proof proof = cause.proof();
      if (proof == null || !proof.secret().opens(proof.hash())) {
        findings.fault(
            Findings.Check.SECRETS,
            "posting " + posting.sequence() + " has no secret that opens its hash");
      }
    }
  }

  /** Compares this ledger's side of its omnibus with a parent's. */
  public Reconciliation reconcile(ParentStatement statement) {
    ExportReader reader = new ExportReader(export, List.of(), new Findings());
    return new Reconciler(reader, openingTotals, statement, findings).run();
  }

  /** Reads the export again, for who did what. */
  public void forEachAction(Consumer<JournalLine.Acted> reader) {
    new ExportReader(export, List.of(), new Findings())
        .lines()
        .forEachRemaining(line -> {
          if (line instanceof JournalLine.Acted acted) {
            reader.accept(acted);
          }
        });
  }

  public Heading heading() {
    return heading;
  }

  /** By how many units the accounts show too much of each asset, for debits in suspense. */
  public Map<Asset, Long> inSuspense() {
    Map<Asset, Long> totals = new TreeMap<>();
    unbooked.forEach(one -> totals.merge(one.asset(), -one.amount(), Conservation::add));
    return totals;
  }

  public Findings findings() {
    return findings;
  }

  public long postings() {
    return postings;
  }

  /** How many postings had a secret to check. */
  public long secrets() {
    return secrets;
  }

  /** How many balances the books held, leaving out zeros. */
  public int balances() {
    return balances;
  }
}
