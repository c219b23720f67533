package org.tidewater.cli.operate;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.local.Polling;

/**
 * Restarts one process after another. A replica that starts must hear from both its peers, so each
 * waits until all are level.
 *
 * @param groups every ledger in those processes, with their replicas in the same order
 */
public record RollingRestart(
    List<ReplicaGroup> groups, Restarter restarter, Polling polling, Consumer<String> progress) {

  /** Has a process restarted. It need not wait for the new one to serve. */
  public interface Restarter {
    void restart(int replica, String address) throws IOException;
  }

  /** The leader goes last, so that it is handed over only once. */
  public void run() throws IOException {
    ReplicaGroup first = groups.getFirst();
    int leader = first.status().leader().map(LedgerStatus::replica).orElse(0);
    for (int turn = 1; turn <= first.size(); turn++) {
      restart((leader + turn) % first.size());
    }
    awaitLevel();
  }

  private void restart(int replica) throws IOException {
    awaitLevel();
    for (ReplicaGroup group : groups) {
      if (group.isLedBy(replica)) {
        int successor = group.bestSuccessor();
        group.handOver(successor);
        progress.accept("replica " + successor + " now leads " + group);
        group.awaitLevel();
      }
    }
    ReplicaGroup first = groups.getFirst();
    Instant before =
        first
            .startedAt(replica)
            .orElseThrow(() -> new IOException("replica " + replica + " has stopped answering"));
    progress.accept("restarting replica " + replica);
    restarter.restart(replica, first.address(replica));
    polling.await(() -> {
      Optional<Instant> after = first.startedAt(replica);
      if (after.isEmpty()) {
        return Optional.of("replica " + replica + " has not come back; the rest were left alone");
      }
      return after.filter(before::equals).map(_ -> "replica " + replica + " was not restarted");
    });
  }

  private void awaitLevel() throws IOException {
    for (ReplicaGroup group : groups) {
      group.awaitLevel();
    }
  }
}
