package org.tidewater.harness.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Outcome;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Listed;
import org.tidewater.harness.history.HistoryEntry.StreamFailed;
import org.tidewater.harness.history.HistoryEntry.Streamed;

/** Each ledger has one sequence of events, whichever replica tells it. */
final class EventChecks {
  private record Slot(String ledger, long event) {}

  private record Follower(String ledger, @Nullable Integer replica) {}

  private final IndexedHistory facts;
  private final Verdict verdict;
  private final HighWater newest;
  private final Map<Slot, Outcome> firstTold = new HashMap<>();

  EventChecks(IndexedHistory facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    newest = HighWater.ofEvents(facts);
  }

  void run() {
    streams();
    Map<Follower, Long> listedUpTo = new HashMap<>();
    List<Call> wholeLists = new ArrayList<>();
    for (Listed list : facts.history().all(Listed.class)) {
      Call call = list.call();
      Outcome.Page page = list.page();
      if (page == null) {
        continue;
      }
      long last = page(call, list.after(), page);
      Follower lister = new Follower(call.ledger(), call.replica());
      if (facts.isFinal(call) && list.after() == listedUpTo.getOrDefault(lister, 0L)) {
        listedUpTo.put(lister, last);
        if (last == newest.before(call.ledger(), IndexedHistory.NEVER)) {
          wholeLists.add(call);
        }
      }
    }
    facts.requireEveryReplica(verdict, Rule.EVENTS_AGREE, "whole event list", wholeLists.stream());
  }

  private void streams() {
    Map<Follower, Long> last = new HashMap<>();
    for (Streamed event : facts.history().all(Streamed.class)) {
      Follower follower = new Follower(event.ledger(), event.replica());
      follows(event.ledger(), last.getOrDefault(follower, 0L), event.outcome());
      last.put(follower, event.outcome().event());
    }
    for (StreamFailed failure : facts.history().all(StreamFailed.class)) {
      verdict.check(Rule.EVENTS_GAPLESS, false, "%s", failure);
    }
  }

  /** Returns the number of the page's last event. */
  private long page(Call call, long after, Outcome.Page page) {
    long known = newest.before(call.ledger(), call.sent());
    verdict.check(
        Rule.FRESH_STATUS,
        page.last() >= known,
        "%s says that the newest event is %d, after %d was told",
        call,
        page.last(),
        known);
    long last = after;
    for (Outcome outcome : page.events()) {
      follows(call.ledger(), last, outcome);
      last = outcome.event();
    }
    return last;
  }

  private void follows(String ledger, long previous, Outcome outcome) {
    verdict.check(
        Rule.EVENTS_GAPLESS,
        outcome.event() == previous + 1,
        "at %s, event %d followed event %d",
        ledger,
        outcome.event(),
        previous);
    Outcome first = firstTold.computeIfAbsent(new Slot(ledger, outcome.event()), _ -> outcome);
    verdict.check(
        Rule.EVENTS_AGREE, first.equals(outcome), "%s told both %s and %s", ledger, first, outcome);
    verdict.check(
        Rule.EVENTS_AGREE,
        outcome.status().isFinal() && facts.find(ledger, outcome.reference()).isPresent(),
        "%s told %s, which is not an outcome of anything sent to it",
        ledger,
        outcome);
  }
}
