package org.tidewater.replica.consensus;

import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.ThreadTime;

/**
 * A host's wall clock without its brief jumps. The log's time never goes back, so one wrong reading
 * at a majority would do harm for as long as the error was large. After a <em>step</em> this clock
 * goes on from the time before it, until the step has lasted or is borne out.
 */
public final class SteadyClock implements Clock {
  /** Clocks may differ by this much anyway, so a step that is no larger is simply followed. */
  public static final int TOLERANCE_MILLIS = 1_000;

  /** How long a step must last to be believed on this machine's word alone. */
  public static final int PROBATION_MILLIS = 600_000;

  /** A suspension that went unnoticed would be counted a second time at the next step. */
  private static final int UNNOTICED_MILLIS = 50;

  /** One setting of the wall clock: what it shows less the uptime, and since what uptime. */
  private record Setting(long bootMillis, long sinceMillis) {
    boolean isNear(long otherBootMillis) {
      return Math.abs(otherBootMillis - bootMillis) <= TOLERANCE_MILLIS;
    }
  }

  private final Clock machine;
  private final long startedMillis;

  /** The wall clock and the uptime, each less the monotonic clock, when both were last read. */
  private long wallLeadMillis;

  private long uptimeLeadMillis;
  private long wokeMillis;
  private Setting shown;
  private Setting believed;

  /** What was believed before a step outlasted its probation, and for how long. */
  private Setting former;

  private long formerLastedMillis;

  public SteadyClock(Clock machine) {
    this.machine = machine;
    long now = machine.monotonicMillis();
    startedMillis = now;
    wallLeadMillis = machine.wallMillis() - now;
    uptimeLeadMillis = machine.uptimeMillis() - machine.monotonicMillis();
    shown = new Setting(wallLeadMillis - uptimeLeadMillis, now + uptimeLeadMillis);
    believed = shown;
    former = shown;
  }

  @Override
  public long wallMillis() {
    long now = machine.monotonicMillis();
    long leadMillis = machine.wallMillis() - now;
    if (Math.abs(leadMillis - wallLeadMillis) > UNNOTICED_MILLIS) {
      allowForSuspension();
      wallLeadMillis = leadMillis;
    }
    long uptimeMillis = now + uptimeLeadMillis;
    long bootMillis = leadMillis - uptimeLeadMillis;
    shown = new Setting(bootMillis, shown.isNear(bootMillis) ? shown.sinceMillis() : uptimeMillis);
    judgeShown(uptimeMillis);
    return believed.bootMillis() + uptimeMillis;
  }

  private void allowForSuspension() {
    long leadMillis = machine.uptimeMillis() - machine.monotonicMillis();
    if (leadMillis - uptimeLeadMillis > TOLERANCE_MILLIS) {
      wokeMillis = machine.monotonicMillis() + 1;
    }
    uptimeLeadMillis = leadMillis;
  }

  private void judgeShown(long uptimeMillis) {
    long lastedMillis = uptimeMillis - believed.sinceMillis();
    if (believed.isNear(shown.bootMillis())) {
      believed = new Setting(shown.bootMillis(), believed.sinceMillis());
    } else if (former.isNear(shown.bootMillis()) && formerLastedMillis > lastedMillis) {
      believed = new Setting(shown.bootMillis(), former.sinceMillis());
    } else if (uptimeMillis - shown.sinceMillis() >= PROBATION_MILLIS) {
      former = believed;
      formerLastedMillis = shown.sinceMillis() - believed.sinceMillis();
      believed = shown;
    }
  }

  /** Believes a step at once if it has brought this machine to a time that others vouch for. */
  void confirm(long othersMillis) {
    long believedMillis = wallMillis();
    long uptimeMillis = believedMillis - believed.bootMillis();
    if (isStepDoubted() && shown.isNear(othersMillis - uptimeMillis)) {
      believed = shown;
      formerLastedMillis = 0;
    }
  }

  /** As of the last reading. */
  boolean isStepDoubted() {
    return believed.bootMillis() != shown.bootMillis();
  }

  /** What the machine's own clock shows, believed or not. */
  long shownMillis() {
    return machine.wallMillis();
  }

  /** No peer's message is older, since each bears a token that this process gave. */
  long startedMillis() {
    return startedMillis;
  }

  /**
   * Just after the last suspension was noticed. The monotonic clock measures nothing across one.
   */
  long wokeMillis() {
    return wokeMillis;
  }

  @Override
  public long monotonicMillis() {
    return machine.monotonicMillis();
  }

  @Override
  public int stolenPercent() {
    return machine.stolenPercent();
  }

  @Override
  public int busyPercent() {
    return machine.busyPercent();
  }

  @Override
  public ThreadTime threadTime() {
    return machine.threadTime();
  }
}
