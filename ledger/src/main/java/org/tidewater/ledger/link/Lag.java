package org.tidewater.ledger.link;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The longest that messages queue at any hop between this ledger and the cash root, in either tree.
 * Among its work a ledger sends a PING, which waits in the same queues, and the PONG brings the lag
 * further up. A PING tells the parent of the queue below. It follows from the traffic on links
 * alone, so it says nothing of what is below.
 */
public final class Lag {
  private static final long NONE = -1;

  /** So pings add little to a busy link, and nothing to one that is nearly idle. */
  private static final int MESSAGES_A_PING = 64;

  /**
   * A lag of so many margins is a stall, and a link that has stalled is reported as at least that.
   */
  private static final int MARGINS_OF_A_STALL = 8;

  private final Context context;
  private final long marginMillis;
  private final List<Hop> hops;
  private long belowMillis;
  private long belowUntilMillis;
  private long stalledMillis;

  public Lag(Context context, Links links) {
    this.context = context;
    this.marginMillis = context.ladder().hopMillis();
    LedgerConfig config = context.config();
    this.hops =
        (config.role() == Role.DEPOSITORY
                ? Stream.of(config.otherRoot())
                : Stream.of(Tree.values())
                    .map(config::branch)
                    .filter(Objects::nonNull)
                    .map(Branch::parent))
            .filter(Objects::nonNull)
            .distinct()
            .map(name -> new Hop(links.get(name)))
            .toList();
  }

  public long millis() {
    long millis = 0;
    for (Hop hop : hops) {
      millis = Math.max(millis, hop.millis());
    }
    return millis;
  }

  /** When a stall on the way to the cash root was last known of. */
  public long stalledMillis() {
    return reportedMillis() >= MARGINS_OF_A_STALL * marginMillis
        ? context.nowMillis()
        : stalledMillis;
  }

  public void noteStall() {
    stalledMillis = context.nowMillis();
  }

  /** A quiet link has no PING open, so its stall would not show as lag. */
  private long reportedMillis() {
    boolean isStalled = hops.stream().anyMatch(hop -> hop.link.isStalled());
    return Math.max(millis(), isStalled ? MARGINS_OF_A_STALL * marginMillis : 0);
  }

  /** Asks the parents of their lag though there is no work to send, at most twice in a margin. */
  public void probe() {
    for (Hop hop : hops) {
      if (!hop.isAwaited()
          && !hop.link.isCongested(context.limits())
          && context.nowMillis() - hop.heardAtMillis >= marginMillis / 2) {
        hop.ping();
      }
    }
  }

  /** The longest that a child has lately said its messages queue on their way here. */
  public long belowMillis() {
    return context.nowMillis() < belowUntilMillis ? belowMillis : 0;
  }

  /** The next report can take as long as this one's queue, and a growing queue's takes longer. */
  private void hearFromBelow(long millis) {
    if (millis >= belowMillis()) {
      belowMillis = Math.min(millis, context.ladder().longestAttemptMillis() / 8);
      belowUntilMillis = context.nowMillis() + 2 * (belowMillis + marginMillis);
    }
  }

  /** After each command. A ledger that is {@code keen} to know pings as if there were a queue. */
  public void pingIfDue(boolean keen) {
    for (Hop hop : hops) {
      hop.pingIfDue(keen);
    }
  }

  public void receive(Link sender, Message.Probe probe) {
    Hop above = hops.stream().filter(hop -> hop.link.equals(sender)).findFirst().orElse(null);
    switch (probe) {
      case Message.Ping ping when above == null -> {
        if (!sender.neighbour().equals(context.config().otherRoot())) {
          hearFromBelow(ping.lagMillis());
        }
        sender.send(new Message.Pong(Math.clamp(reportedMillis(), 0, Integer.MAX_VALUE)));
        // So that the next answer is fresh, though no work goes up.
        probe();
      }
      case Message.Pong pong when above != null -> above.heard(pong);
      default -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  public void write(ByteWriter out) {
    out.writeLong(belowMillis).writeLong(belowUntilMillis);
    hops.forEach(hop -> hop.write(out));
    out.writeLong(stalledMillis);
  }

  public void restore(ByteReader in) {
    if (!in.isBefore(2)) {
      belowMillis = in.readLong();
      belowUntilMillis = in.readLong();
      hops.forEach(hop -> hop.restore(in));
    } else {
      // A PING for all the past would move the links of a drained ledger, and so spoil its backup.
      hops.forEach(hop -> hop.pingedPosition = hop.link.sent());
    }
    stalledMillis = in.isBefore(3) ? 0 : in.readLong();
  }

  /** One link towards the cash root. */
  private final class Hop {
    private final Link link;
    private long pingedPosition;
    private long pingedMillis = NONE;
    private long heardMillis;
    private long heardAtMillis;
    private long queuedMillis;

    /** A round trip with no queue, so that a neighbour which is merely far away shows no lag. */
    private long quickestMillis = marginMillis;

    Hop(Link link) {
      this.link = link;
    }

    /** A queue that is not measured again is taken to have gone. */
    private boolean isFresh() {
      return context.nowMillis() - heardAtMillis < 2 * marginMillis;
    }

    long millis() {
      return Math.max(
          isFresh() ? heardMillis : 0,
          isAwaited() ? context.nowMillis() - pingedMillis - quickestMillis : 0);
    }

    /** A PING is given up in the end, because a restore from a backup may lose it. */
    private boolean isAwaited() {
      return pingedMillis != NONE
          && context.nowMillis() - pingedMillis < context.ladder().longestAttemptMillis();
    }

    /** While there is a queue, even a little work is worth a PING. */
    void pingIfDue(boolean keen) {
      long oftenMillis = marginMillis / 4;
      boolean queueing =
          (keen || heardMillis >= marginMillis / 2)
              && context.nowMillis() - heardAtMillis + queuedMillis >= oftenMillis;
      if (link.sent() - pingedPosition >= (queueing ? 1 : MESSAGES_A_PING) && !isAwaited()) {
        ping();
      }
    }

    void ping() {
      // An institution never speaks of its children, since its parent must not know of them.
      long lagMillis =
          Math.max(
              isFresh() ? queuedMillis : 0,
              context.config().role() == Role.BANK ? belowMillis() : 0);
      link.send(new Message.Ping(Math.clamp(lagMillis, 0, Integer.MAX_VALUE)));
      pingedPosition = link.sent();
      pingedMillis = context.nowMillis();
    }

    void heard(Message.Pong pong) {
      if (pingedMillis != NONE) {
        long nowMillis = context.nowMillis();
        long tripMillis = nowMillis - pingedMillis;
        // It rises by a millisecond a second, in case the neighbour has moved.
        long risenMillis = quickestMillis + nowMillis / 1_000 - heardAtMillis / 1_000;
        quickestMillis = Math.min(tripMillis, Math.min(risenMillis, marginMillis));
        queuedMillis = tripMillis - quickestMillis;
        heardMillis = Math.max(queuedMillis, pong.lagMillis());
        heardAtMillis = nowMillis;
        pingedMillis = NONE;
        if (heardMillis >= MARGINS_OF_A_STALL * marginMillis) {
          noteStall();
        }
      }
    }

    void write(ByteWriter out) {
      out.writeLong(pingedPosition).writeLong(pingedMillis).writeLong(queuedMillis);
      out.writeLong(heardMillis).writeLong(heardAtMillis).writeLong(quickestMillis);
    }

    void restore(ByteReader in) {
      pingedPosition = in.readLong();
      pingedMillis = in.readLong();
      queuedMillis = in.readLong();
      heardMillis = in.readLong();
      heardAtMillis = in.readLong();
      quickestMillis = in.readLong();
    }
  }
}
