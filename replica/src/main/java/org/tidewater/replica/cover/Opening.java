package org.tidewater.replica.cover;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.start.StartRule;

/** A new leader's first entries, which answer for the losses that its group has saved. */
public final class Opening {
  private Opening() {}

  public static List<Protecting> of(GroupMember member, boolean mayBeOld, RandomGenerator random) {
    List<Protecting> findings = new ArrayList<>(ofLosses(member, mayBeOld, random));
    if (mayBeOld && isUnproved(member)) {
      findings.add(new Protecting.UnprovedStart());
    }
    return findings;
  }

  /** Nothing could show it if the disks lacked their last work. It may just as well lack none. */
  private static boolean isUnproved(GroupMember member) {
    Recovery recovery = member.ledger().recovery();
    Protection protection = recovery.protection();
    return recovery.isServing()
        && protection.isUnbookmarked()
        && protection.isCovered()
        && protection.run().equals(member.admission().cutRun());
  }

  private static List<Protecting> ofLosses(
      GroupMember member, boolean mayBeOld, RandomGenerator random) {
    Recovery recovery = member.ledger().recovery();
    Protection protection = recovery.protection();
    Set<Loss> losses = member.admission().unansweredLosses();
    int term = member.raft().term();
    if (losses.isEmpty()) {
      // A disk that was tried and set aside may come back one day, with a loss of its own.
      boolean answers = mayBeOld && protection.hasTurned();
      boolean namesHistory =
          member.bookmarkSealer() != null && (mayBeOld || protection.startedTerm() == 0);
      return answers || namesHistory
          ? List.of(new Protecting.Started(term, false, random.nextLong()))
          : List.of();
    } else if (!recovery.isServing()) {
      return List.of(new Protecting.Started(term, false, random.nextLong()));
    }
    boolean reliedOnKeeper =
        protection.isCovered() || !(protection.isLodged() || protection.isRenewing());
    Protecting.Cause cause =
        StartRule.whyToHalt(losses, protection.referee() != null, reliedOnKeeper);
    return cause != null
        ? List.of(
            new Protecting.Halted(cause), new Protecting.Started(term, false, random.nextLong()))
        : List.of(
            new Protecting.Started(
                term, protection.hasTurned() && !protection.isAdrift(), random.nextLong()));
  }
}
