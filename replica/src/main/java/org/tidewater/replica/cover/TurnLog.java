package org.tidewater.replica.cover;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Observer;

/** What a leader has logged of its protection, and tells its operator. */
final class TurnLog {
  private final GroupMember member;
  private final Proposer proposer;
  private final Observer observer;
  private long lastIndex;

  /** Why it has proposed to halt. A deposed leader does that too, so only the commit is news. */
  private Protecting.@Nullable Cause halting;

  TurnLog(GroupMember member, Proposer proposer, Observer observer) {
    this.member = member;
    this.proposer = proposer;
    this.observer = observer;
    this.lastIndex = member.appliedIndex();
  }

  void add(Protecting change) {
    lastIndex = proposer.propose(change);
  }

  long lastIndex() {
    return lastIndex;
  }

  /** Nothing more is decided until its last entry is applied. */
  boolean isPending() {
    return member.appliedIndex() < lastIndex;
  }

  void warnOnceHalted(Protecting.Cause cause) {
    halting = cause == Protecting.Cause.GIVEN_UP ? null : cause;
  }

  /** While the ledger does not serve. */
  void rest() {
    if (halting != null && halting == member.ledger().recovery().protection().haltedBy()) {
      String why = CoverStatus.obstacleOf(halting).text();
      warn("halts, since " + why + "; see docs/operate/disaster.md");
    }
    halting = null;
  }

  void notice(String text) {
    observer.notice(member.ledger().config().name() + ": " + text);
  }

  void warn(String text) {
    observer.warn(member.ledger().config().name() + ": " + text);
  }
}
