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
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry.Drained;
import org.tidewater.harness.history.Recorder;

/** Waits for a healed network to go quiet, then takes every replica's final word. */
record Closing(RecordingClients allClients, Recorder recorder) {
  /** Past every deadline. What is open after this is left for the checker to find. */
  private static final long DRAIN_MILLIS = 60_000;

  private static final long ANSWER_MILLIS = 20_000;
  private static final Duration POLL = Duration.ofMillis(200);

  void run() throws IOException, InterruptedException {
    Instant end = RecordingClients.inMillis(DRAIN_MILLIS);
    // Twice running, since one pass could miss work that moves from ledger to ledger.
    for (int quiet = 0; quiet < 2 && Instant.now().isBefore(end); Thread.sleep(POLL)) {
      quiet = isQuiet() ? quiet + 1 : 0;
    }
    recorder.add(new Drained(recorder.now()));
    JobGroup.forEach(allClients.callers().values(), caller -> () -> finalWord(caller));
  }

  private boolean isQuiet() throws InterruptedException {
    for (RecordingClient caller : allClients.callers().values()) {
      for (int replica : caller.replicas()) {
        LedgerStatus status = caller.survey(replica, false).status();
        if (status == null
            || !status.isCaughtUp()
            || !History.isQuiet(status)
            || status.lastEvent() != caller.newestEvent()
            || !caller.streamsAreLevel()) {
          return false;
        }
      }
    }
    return true;
  }

  private static void finalWord(RecordingClient caller) throws IOException, InterruptedException {
    Instant end = RecordingClients.inMillis(ANSWER_MILLIS);
    for (int replica : caller.replicas()) {
      OrderSender.insist(end, () -> caller.read(replica, History.WHOLE_LEDGER));
      listAll(caller, replica, end);
    }
    // A root's log never rests, so it can take a few tries to find its replicas at one index.
    while (!hashAtOneIndex(caller) && Instant.now().isBefore(end)) {
      Thread.sleep(POLL.dividedBy(7));
    }
  }

  private static void listAll(RecordingClient caller, int replica, Instant end)
      throws InterruptedException {
    for (long next = 0; ; ) {
      long after = next;
      Outcome.Page page =
          OrderSender.insist(end, () -> caller.list(replica, after, Wire.DEFAULT_PAGE_SIZE)).page();
      if (page == null || page.events().isEmpty()) {
        return;
      }
      next += page.events().size();
    }
  }

  private static boolean hashAtOneIndex(RecordingClient caller)
      throws IOException, InterruptedException {
    Queue<Long> indexes = new ConcurrentLinkedQueue<>();
    JobGroup.forEach(
        caller.replicas(),
        replica ->
            () -> {
              LedgerStatus status = caller.survey(replica, true).status();
              if (status != null && status.isCaughtUp()) {
                indexes.add(status.appliedIndex());
              }
            });
    return indexes.size() == caller.replicas().size() && Set.copyOf(indexes).size() == 1;
  }
}
