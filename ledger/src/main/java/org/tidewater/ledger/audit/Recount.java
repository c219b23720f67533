package org.tidewater.ledger.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.MalformedException;

/** Recomputes every balance from the postings, and compares it wherever one is stated. */
final class Recount {
  private final Findings findings;
  private final NavigableMap<AccountPath, SortedMap<Asset, Long>> balances = new TreeMap<>();

  /** A checkpoint's lines since it last said how far it had got. */
  private final List<JournalLine.Carried> carried = new ArrayList<>();

  private @Nullable AccountPath passed;

  /** In the checkpoint with which an export begins, the first word on a balance is believed. */
  private boolean opening;

  Recount(boolean fromCheckpoint, Findings findings) {
    this.opening = fromCheckpoint;
    this.findings = findings;
  }

  boolean isOpening() {
    return opening;
  }

  void read(JournalLine line) {
    switch (line) {
      case JournalLine.Posting posting -> post(posting);
      case JournalLine.CheckpointBegun _ -> passed = null;
      case JournalLine.Acted _ -> {}
      case JournalLine.Carried balance -> carried.add(balance);
      case JournalLine.CarriedThrough through -> pass(through.account());
      case JournalLine.CheckpointEnded _ -> {
        pass(null);
        opening = false;
      }
    }
  }

  private void post(JournalLine.Posting posting) {
    boolean unknown = opening && (passed == null || posting.account().compareTo(passed) > 0);
    Map<Asset, Long> held = held(posting.account());
    long before =
        held.getOrDefault(posting.asset(), unknown ? posting.balance() - posting.amount() : 0);
    long after = before + posting.amount();
    requireNotNegative(posting.account(), posting.asset(), Math.min(before, after));
    if (after != posting.balance()) {
      differ(
          "posting " + posting.sequence(),
          posting.account(),
          posting.asset(),
          posting.balance(),
          after);
    }
    held.put(posting.asset(), after);
  }

  /**
   * Compares the accounts after the last that was passed, up to this one or with null to the end.
   */
  private void pass(@Nullable AccountPath through) {
    if (opening) {
      carried.forEach(line -> held(line.account()).putIfAbsent(line.asset(), line.balance()));
    }
    if (passed != null && through != null && through.compareTo(passed) < 0) {
      throw new MalformedException("a checkpoint goes backwards");
    }
    var range = passed == null ? balances : balances.tailMap(passed, false);
    compare("a checkpoint", through == null ? range : range.headMap(through, true), carried);
    carried.clear();
    passed = through;
  }

  /** Compares all with the ledger's own books. */
  void close(List<JournalLine.Carried> stated) {
    if (opening) {
      throw new MalformedException("the checkpoint with which it begins never ends");
    }
    compare("the books", balances, stated);
  }

  private void compare(
      String source,
      Map<AccountPath, SortedMap<Asset, Long>> counted,
      List<JournalLine.Carried> stated) {
    Map<AccountPath, Map<Asset, Long>> rest = new TreeMap<>();
    counted.forEach((account, held) -> rest.put(account, new TreeMap<>(held)));
    for (JournalLine.Carried line : stated) {
      requireNotNegative(line.account(), line.asset(), line.balance());
      Long sum = rest.computeIfAbsent(line.account(), _ -> new TreeMap<>()).remove(line.asset());
      if (sum == null || sum != line.balance()) {
        differ(source, line.account(), line.asset(), line.balance(), sum == null ? 0 : sum);
      }
    }
    rest.forEach((account, held) ->
        held.forEach((asset, sum) -> {
          if (sum != 0) {
            differ(source, account, asset, 0, sum);
          }
        }));
  }

  private Map<Asset, Long> held(AccountPath account) {
    return balances.computeIfAbsent(account, _ -> new TreeMap<>());
  }

  private void requireNotNegative(AccountPath account, Asset asset, long units) {
    if (units < 0) {
      findings.fault(
          Findings.Check.BALANCES,
          "%s has %d units of %s, which is below zero".formatted(account, units, asset));
    }
  }

  private void differ(String source, AccountPath account, Asset asset, long stated, long sum) {
    findings.fault(
        Findings.Check.BALANCES,
        "%s has %d units of %s by %s, and %d by its postings"
            .formatted(account, stated, asset, source, sum));
  }
}
