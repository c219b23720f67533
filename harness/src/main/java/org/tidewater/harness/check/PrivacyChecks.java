package org.tidewater.harness.check;

import org.tidewater.harness.history.HistoryEntry.Door;
import org.tidewater.harness.history.HistoryEntry.Knocked;
import org.tidewater.harness.history.HistoryEntry.Response;
import org.tidewater.harness.history.HistoryEntry.Searched;
import org.tidewater.harness.history.HistoryEntry.Source;
import org.tidewater.protocol.value.Tree;

/**
 * Judges searches and knocks. What should be found, or let in, must be: otherwise a blind search or
 * a wrong address would pass.
 */
record PrivacyChecks(IndexedHistory facts, Verdict verdict) {
  void run() {
    facts.history().all(Searched.class).forEach(this::judge);
    facts.history().all(Knocked.class).forEach(this::judge);
  }

  private void judge(Searched search) {
    boolean own = search.ledger().equals(search.owner());
    boolean inFiles = search.source() == Source.FILES;
    switch (search.clue()) {
      case MARKER ->
          verdict.check(Rule.MARKERS_STAY_HOME, search.found() == (own && inFiles), "%s", search);
      case TOKEN -> verdict.check(Rule.TOKENS_NOT_KEPT, !search.found(), "%s", search);
      case NAME -> {
        boolean known = own || facts.shape().areNeighbours(search.ledger(), search.owner());
        if (inFiles || !known) {
          verdict.check(Rule.ONLY_NEIGHBOURS_NAMED, search.found() == known, "%s", search);
        }
      }
      case INTERNAL_HASH -> {
        if (!facts.shape().route(search.ledger(), Tree.CASH, null).contains(search.owner())) {
          verdict.check(Rule.INTERNAL_STAYS_INSIDE, !search.found(), "%s", search);
        } else if (own && inFiles) {
          verdict.check(Rule.INTERNAL_STAYS_INSIDE, search.found(), "%s", search);
        }
      }
    }
  }

  private void judge(Knocked knock) {
    boolean api = knock.door() == Door.API;
    boolean welcome =
        knock.caller().equals(knock.posingAs())
            && (knock.caller().equals(knock.ledger())
                || (!api && facts.shape().areNeighbours(knock.caller(), knock.ledger())));
    verdict.check(
        api ? Rule.OTHER_CLIENTS_REFUSED : Rule.STRANGERS_REFUSED,
        knock.response() == (welcome ? Response.ADMITTED : Response.REFUSED),
        "%s",
        knock);
  }
}
