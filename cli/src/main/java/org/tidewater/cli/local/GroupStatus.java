package org.tidewater.cli.local;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;

/** What one ledger's replicas say of themselves. One that did not answer is not listed. */
public record GroupStatus(int replicas, List<LedgerStatus> answers) {
  /** A deposed leader may not know it yet, so the highest term wins. */
  public Optional<LedgerStatus> leader() {
    return answers.stream()
        .filter(LedgerStatus::isLeader)
        .max(Comparator.comparingInt(LedgerStatus::term));
  }

  /** As the leader sees it, or else any replica. */
  public Optional<Cover> cover() {
    return leader().or(() -> answers.stream().findFirst()).map(LedgerStatus::keeper);
  }

  public long caughtUp() {
    return answers.stream().filter(LedgerStatus::isCaughtUp).count();
  }

  /** Whether there is a leader, and a majority to follow it. */
  public boolean isServing() {
    return leader().isPresent() && caughtUp() > replicas / 2;
  }

  /** Whether every replica knows its disk to be old. They elect nobody until an operator acts. */
  public boolean isHalted() {
    return answers.size() == replicas && answers.stream().allMatch(GroupStatus::hasOldDisk);
  }

  public static boolean hasOldDisk(LedgerStatus replica) {
    return replica.keeper() != null && "disks_old".equals(replica.keeper().obstacle());
  }

  /** Whether there is a leader, and no replica counts as failed. */
  public boolean isWhole() {
    return leader().isPresent() && caughtUp() == replicas;
  }
}
