package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Wire;
import org.tidewater.harness.history.Entry.Drained;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.Recorder;

/** Waits for a healed network to go quiet, then takes every replica's final word. */
record Closing(Floor floor, Recorder recorder) {
  /** Past every deadline. What is open after this is left for the checker to find. */
  private static final long DRAIN_MILLIS = 60_000;

  private static final long ANSWER_MILLIS = 20_000;
  private static final Duration POLL = Duration.ofMillis(200);

  void run() throws IOException, InterruptedException {
    Instant end = Floor.inMillis(DRAIN_MILLIS);
    // Twice running, since one pass could miss work that moves from ledger to ledger.
    for (int quiet = 0; quiet < 2 && Instant.now().isBefore(end); Thread.sleep(POLL)) {
      quiet = isQuiet() ? quiet + 1 : 0;
    }
    recorder.add(new Drained(recorder.now()));
    Crew.forEach(floor.desks().values(), desk -> () -> finalWord(desk));
  }

  private boolean isQuiet() throws InterruptedException {
    for (Desk desk : floor.desks().values()) {
      for (int replica : desk.replicas()) {
        LedgerStatus status = desk.survey(replica, false).status();
        if (status == null
            || !status.isCaughtUp()
            || !History.isQuiet(status)
            || status.lastEvent() != desk.newestEvent()
            || !desk.streamsAreLevel()) {
          return false;
        }
      }
    }
    return true;
  }

  private static void finalWord(Desk desk) throws IOException, InterruptedException {
    Instant end = Floor.inMillis(ANSWER_MILLIS);
    for (int replica : desk.replicas()) {
      Clerk.insist(end, () -> desk.read(replica, History.WHOLE_LEDGER));
      listAll(desk, replica, end);
    }
    // A root's log never rests, so it can take a few tries to find its replicas at one index.
    while (!hashAtOneIndex(desk) && Instant.now().isBefore(end)) {
      Thread.sleep(POLL.dividedBy(7));
    }
  }

  private static void listAll(Desk desk, int replica, Instant end) throws InterruptedException {
    for (long next = 0; ; ) {
      long after = next;
      Outcome.Page page =
          Clerk.insist(end, () -> desk.list(replica, after, Wire.DEFAULT_PAGE_SIZE)).page();
      if (page == null || page.events().isEmpty()) {
        return;
      }
      next += page.events().size();
    }
  }

  private static boolean hashAtOneIndex(Desk desk) throws IOException, InterruptedException {
    Queue<Long> indexes = new ConcurrentLinkedQueue<>();
    Crew.forEach(
        desk.replicas(),
        replica ->
            () -> {
              LedgerStatus status = desk.survey(replica, true).status();
              if (status != null && status.isCaughtUp()) {
                indexes.add(status.appliedIndex());
              }
            });
    return indexes.size() == desk.replicas().size() && Set.copyOf(indexes).size() == 1;
  }
}
