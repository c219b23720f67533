package org.tidewater.ledger.audit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.protocol.value.Asset;

/** Walks both ends' settlements in the order of the link between them, which no clock affects. */
final class Reconciler {
  private final Heading heading;
  private final Iterator<JournalLine> lines;
  private final ParentStatement statement;
  private final Findings findings;

  /** The export's debits in suspense that the statement has yet to show, by their content. */
  private final Map<Settlement, List<Settlement>> unbooked = new LinkedHashMap<>();

  private final List<Heading.Parent> links;
  private final Map<Asset, Long> ourOmnibus = new TreeMap<>();
  private final Map<Asset, Long> ourStart = new TreeMap<>();
  private final Map<Asset, Long> theirOmnibus;
  private @Nullable Settlement unjoined;
  private @Nullable Settlement ours;
  private @Nullable Settlement theirs;

  /** The last position on the link for which the statement answers. */
  private long theirReach;

  /** The first position that it shows, or 0 if it shows all. */
  private long theirFirstShown;

  private long compared;
  private final Stragglers stragglers;
  private long uncovered;

  Reconciler(
      ExportReader export,
      Map<Asset, Long> openingTotals,
      ParentStatement statement,
      Findings findings) {
    this.heading = export.heading();
    this.lines = export.lines();
    this.statement = statement;
    this.findings = findings;
    for (Settlement debit : export.unbooked()) {
      unbooked.computeIfAbsent(debit.anywhere(), _ -> new ArrayList<>(1)).add(debit);
    }
    links =
        heading.parents().stream().filter(link -> link.name().equals(statement.parent())).toList();
    stragglers = new Stragglers(links.isEmpty() ? 0 : links.getFirst().sharedThrough());
    ourOmnibus.putAll(openingTotals);
    ourOmnibus.keySet().removeIf(asset -> !isCovered(asset));
    theirOmnibus = new TreeMap<>(statement.opening());
    theirReach = statement.sent();
  }

  Reconciliation run() {
    if (links.isEmpty() || !statement.account().equals(AccountPath.omnibusOf(heading.ledger()))) {
      fault(
          "its statement is not that of a parent of "
              + heading.ledger()
              + " for @"
              + heading.ledger());
      return new Reconciliation(0, 0, false);
    }
    long received = links.getFirst().received();
    unjoined = nextPosting();
    passOurs();
    passTheirs();
    boolean meet = skipToCommonStart(received);
    Map<Asset, Long> theirStart = nonZero(theirOmnibus);
    ourStart.putAll(ourOmnibus);
    compareThrough(received);
    passOurRest();
    stragglers.forEachLeft(this::differ);
    while (theirs != null) {
      passTheirs();
    }
    bookEarlierDebits(ourStart, received);
    boolean agree = nonZero(ourStart).equals(theirStart);
    if (meet && !agree) {
      fault(
          "where the two begin to overlap, its units are "
              + theirStart
              + " and ours "
              + nonZero(ourStart));
    }
    if (!nonZero(theirOmnibus).equals(nonZero(statement.closing().get()))) {
      fault("its opening balances and movements do not add up to its closing balances");
    }
    return new Reconciliation(
        compared,
        uncovered,
        agree && statement.asset() == null && uncovered == 0 && theirReach >= received);
  }

  /**
   * A debit in suspense that the statement reaches, and does not show, must be in its opening
   * balance. So a false one makes the two differ there.
   */
  private void bookEarlierDebits(Map<Asset, Long> omnibus, long received) {
    unbooked.values().stream()
        .flatMap(List::stream)
        .filter(debit -> debit.position() > 0 && isCovered(debit.asset()))
        .filter(debit -> Math.min(debit.position(), received) <= theirReach)
        .forEach(debit -> book(debit, omnibus));
  }

  /** Returns false if settlements that neither shows may lie between the two. */
  private boolean skipToCommonStart(long received) {
    long theirFirst = theirs != null ? theirs.position() : statement.sent() + 1;
    theirFirstShown = statement.fromBeginning() ? 0 : theirFirst;
    long ourFirst = ours != null ? ours.position() : received + 1;
    for (; ours != null && ours.position() < theirFirstShown; passOurs()) {
      uncovered++;
    }
    while (!heading.isWhole() && theirs != null && theirs.position() < ourFirst) {
      passTheirs();
    }
    boolean placed = theirReach > 0 || theirs != null;
    boolean beginsInTime = statement.fromBeginning() || (placed && theirFirst <= received + 1);
    boolean endsInTime = heading.isWhole() || theirs != null || theirReach >= ourFirst - 1;
    return beginsInTime && endsInTime;
  }

  /** What the parent has sent since the export, or booked since its statement, is no difference. */
  private void compareThrough(long received) {
    while (true) {
      passOurEarlier();
      long theirNext =
          theirs != null && theirs.position() <= received ? theirs.position() : Long.MAX_VALUE;
      long ourNext =
          ours != null && (theirs != null || ours.position() <= statement.sent())
              ? ours.position()
              : Long.MAX_VALUE;
      long position = Math.min(theirNext, ourNext);
      if (position == Long.MAX_VALUE) {
        return;
      }
      Settlement theirEnd = theirNext == position ? passTheirs() : null;
      Settlement ourEnd = ourNext == position ? passOurs() : null;
      compared++;
      if (Objects.equals(theirEnd, ourEnd)) {
        continue;
      }
      if (received >= Stragglers.FIRST_CUT_POSITION) {
        stragglers.add(theirEnd, ourEnd);
      } else {
        differ(theirEnd, ourEnd);
      }
    }
  }

  /** A debit that waited in suspense is booked late, and may be in the statement's opening. */
  private void passOurEarlier() {
    while (ours != null && ours.position() < theirFirstShown) {
      book(passOurs(), ourStart);
      uncovered++;
    }
  }

  /** Such a debit may also be among the statement's movements. */
  private void passOurRest() {
    for (passOurEarlier(); ours != null; passOurEarlier()) {
      if (ours.position() <= theirReach) {
        stragglers.add(null, passOurs());
      } else {
        passOurs();
        uncovered++;
      }
    }
  }

  private void differ(@Nullable Settlement theirEnd, @Nullable Settlement ourEnd) {
    List<Settlement> excuses =
        ourEnd == null && theirEnd != null ? unbooked.get(theirEnd.anywhere()) : null;
    if (excuses != null && !excuses.isEmpty()) {
      excuses.removeLast();
      return;
    }
    fault(
        "it has "
            + Objects.toString(theirEnd, "nothing")
            + " where we have "
            + Objects.toString(ourEnd, "nothing"));
  }

  /** Books the settlement in hand, takes up the next, and returns the one that was booked. */
  private @Nullable Settlement passTheirs() {
    Settlement passed = book(theirs, theirOmnibus);
    if (passed != null) {
      theirReach = Math.max(theirReach, passed.position());
    }
    theirs = statement.movements().hasNext() ? statement.movements().next() : null;
    return passed;
  }

  /** The same. A block's allocations are one settlement to the parent. */
  private @Nullable Settlement passOurs() {
    Settlement passed = book(ours, ourOmnibus);
    ours = unjoined;
    unjoined = nextPosting();
    while (ours != null && unjoined != null && unjoined.isOfSameBlock(ours)) {
      ours =
          new Settlement(
              ours.position(),
              ours.asset(),
              Conservation.add(ours.amount(), unjoined.amount()),
              ours.hash());
      unjoined = nextPosting();
    }
    return passed;
  }

  private @Nullable Settlement nextPosting() {
    while (lines.hasNext()) {
      if (lines.next() instanceof JournalLine.Posting posting
          && posting.cause().parentPosition() > 0
          && isCovered(posting.asset())) {
        return Settlement.of(posting.cause().parentPosition(), posting);
      }
    }
    return null;
  }

  private boolean isCovered(Asset asset) {
    return links.stream().anyMatch(link -> link.tree() == asset.tree())
        && (statement.asset() == null || statement.asset().code().equals(asset.code()));
  }

  private static @Nullable Settlement book(
      @Nullable Settlement settlement, Map<Asset, Long> omnibus) {
    if (settlement != null) {
      omnibus.merge(settlement.asset(), settlement.amount(), Long::sum);
    }
    return settlement;
  }

  private static Map<Asset, Long> nonZero(Map<Asset, Long> balances) {
    Map<Asset, Long> kept = new TreeMap<>(balances);
    kept.values().removeIf(units -> units == 0);
    return kept;
  }

  private void fault(String what) {
    findings.fault(Findings.Check.PARENT, statement.parent() + ": " + what);
  }
}
