package org.tidewater.ledger.link;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The longest that messages queue at any hop above this ledger, on each {@link Route}. Among its
 * work a ledger sends a PING, which waits in the same queues, and the PONG brings the lag further
 * up. A PING tells the parent of the queue below. It follows from the traffic on links alone, so it
 * says nothing of what is below.
 */
public final class Lag {
  private static final long NONE = -1;
  private static final List<Route> ROUTES = List.of(Route.values());

  /** So pings add little to a busy link, and nothing to one that is nearly idle. */
  private static final int MESSAGES_A_PING = 64;

  /** About what a light institution sends in the first second of a flood. */
  private static final int MESSAGES_A_LATE_PING = 23;

  /**
   * A lag of so many margins is a stall, and a link that has stalled is reported as at least that.
   */
  private static final int MARGINS_OF_A_STALL = 8;

  private final Context context;
  private final long marginMillis;
  private final Hop[] hops;
  private final SlowSyncs syncs = new SlowSyncs();
  private final HouseLag inHouse;
  private long belowMillis;
  private long belowUntilMillis;
  private final Map<Route, Long> stalledMillis = new EnumMap<>(Route.class);

  public Lag(Context context, Links links) {
    this.context = context;
    this.marginMillis = context.ladder().hopMillis();
    this.inHouse = new HouseLag(context, links, this::parentMillis, this::probeParent);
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
            .map(name -> new Hop(links.get(name), routesThrough(name, config)))
            .toArray(Hop[]::new);
  }

  private static List<Route> routesThrough(LedgerName above, LedgerConfig config) {
    Stream<Route> transfers =
        Stream.of(Tree.values())
            .filter(tree -> isParent(above, config.branch(tree)))
            .map(Route::ofTransferIn);
    return Stream.concat(Stream.of(Route.TRADE), transfers).toList();
  }

  private static boolean isParent(LedgerName name, @Nullable Branch branch) {
    return branch != null && name.equals(branch.parent());
  }

  private static int millisOn(Route route, Message.Pong pong) {
    return switch (route) {
      case TRADE -> pong.tradeMillis();
      case SECURITIES_TRANSFER -> pong.securitiesMillis();
      case CASH_TRANSFER -> pong.cashMillis();
    };
  }

  public long millis(Route route) {
    long millis = 0;
    for (Hop hop : hops) {
      millis = Math.max(millis, hop.isOn(route) ? hop.millis(route) : 0);
    }
    return millis;
  }

  /** The same at a time that the log has not reached. An idle log keeps an old lag fresh. */
  public long millis(Route route, long nowMillis) {
    return isFresh(context.nowMillis(), nowMillis) ? millis(route) : 0;
  }

  /** A queue that is not measured again is taken to have gone. */
  private boolean isFresh(long measuredMillis, long nowMillis) {
    return nowMillis - measuredMillis < 2 * marginMillis;
  }

  /** The part of the lag that less work would shorten. */
  public long queueMillis(Route route) {
    return Math.max(0, millis(route) - syncs.lagMillis(context.nowMillis()));
  }

  /**
   * Whether, when last heard of, a hop above had many messages in one round trip. A light ledger
   * cannot otherwise tell an overloaded network from one that is idle and slow.
   */
  public boolean isBusy() {
    for (Hop hop : hops) {
      if (hop.heard.isBusy()) {
        return true;
      }
    }
    return false;
  }

  /** The lag that the last PONGs showed, however old they are. Empty until one has come. */
  public OptionalLong heardMillis(Route route) {
    return Stream.of(hops)
        .filter(hop -> hop.isOn(route) && hop.heardAtMillis != 0)
        .mapToLong(hop -> hop.heardMillis(route))
        .max();
  }

  public HouseLag inHouse() {
    return inHouse;
  }

  public SlowSyncs syncs() {
    return syncs;
  }

  /** When a stall on this route was last known of. */
  public long stalledMillis(Route route) {
    return reportedMillis(route) >= MARGINS_OF_A_STALL * marginMillis
        ? context.nowMillis()
        : stalledMillis.getOrDefault(route, 0L);
  }

  /** A quiet link has no PING open, so its stall would not show as lag. */
  private int reportedMillis(Route route) {
    boolean isStalled = false;
    for (Hop hop : hops) {
      isStalled |= hop.isOn(route) && hop.link.isStalled();
    }
    return atLeastAStallIf(isStalled, millis(route));
  }

  /** Asks the parents of their lag though there is no work to send, at most twice in a margin. */
  public void probe() {
    for (Hop hop : hops) {
      hop.curiousUntilMillis = context.nowMillis() + marginMillis;
      hop.pingIfQuiet();
    }
  }

  /** A fund's PING that goes no further. While there are probes, theirs serve instead. */
  private void probeParent() {
    for (Hop hop : hops) {
      if (context.nowMillis() > hop.curiousUntilMillis + marginMillis) {
        hop.pingIfQuiet();
      }
    }
  }

  /** The lag of a fund's own link, without what its parent reports from further up. */
  private int parentMillis() {
    return atLeastAStallIf(
        Stream.of(hops).anyMatch(hop -> hop.link.isStalled()),
        Stream.of(hops).mapToLong(Hop::ownMillis).max().orElse(0));
  }

  private int atLeastAStallIf(boolean isStalled, long millis) {
    return Math.clamp(
        millis, isStalled ? (int) (MARGINS_OF_A_STALL * marginMillis) : 0, Integer.MAX_VALUE);
  }

  public boolean isStalledWithin(int stepsUp) {
    return inHouse.millis(stepsUp) >= MARGINS_OF_A_STALL * marginMillis;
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

  public void beginCommand() {
    for (Hop hop : hops) {
      hop.commandPosition = hop.link.sent();
    }
  }

  /** After each command. A ledger that is {@code keen} to know pings as if there were a queue. */
  public void pingIfDue(Predicate<Route> keen) {
    for (Hop hop : hops) {
      hop.pingIfDue(keen);
    }
  }

  public void receive(Link sender, Message.Probe probe) {
    Hop above = hopOn(sender);
    switch (probe) {
      case Message.Ping ping when above == null -> {
        if (!sender.neighbour().equals(context.config().otherRoot())) {
          hearFromBelow(ping.lagMillis());
        }
        sender.send(
            new Message.Pong(
                reportedMillis(Route.TRADE),
                reportedMillis(Route.SECURITIES_TRANSFER),
                reportedMillis(Route.CASH_TRANSFER),
                isBusy() && context.levels().with(sender.neighbour()) >= Dialect.FOURTH_LEVEL));
        // So that the next answer is fresh, though no work goes up.
        if (ping.asksOnward() || context.config().role() != Role.INSTITUTION) {
          probe();
        }
      }
      case Message.Pong pong when above != null -> above.heard(pong);
      case Message.Sound sound when above == null -> inHouse.asked(sender, sound);
      case Message.Sounded answer when above != null -> inHouse.heard(answer);
      default -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  private @Nullable Hop hopOn(Link link) {
    for (Hop hop : hops) {
      if (hop.link.equals(link)) {
        return hop;
      }
    }
    return null;
  }

  public List<Section> sections() {
    return List.of(
        Section.flat("lag", this::write, this::restore), syncs.section(), inHouse.section());
  }

  private void write(ByteWriter out) {
    out.writeLong(belowMillis).writeLong(belowUntilMillis);
    Stream.of(hops).forEach(hop -> hop.write(out));
    ROUTES.forEach(route -> out.writeLong(stalledMillis.getOrDefault(route, 0L)));
  }

  private void restore(ByteReader in) {
    belowMillis = in.readLong();
    belowUntilMillis = in.readLong();
    Stream.of(hops).forEach(hop -> hop.restore(in));
    ROUTES.forEach(route -> stalledMillis.put(route, in.readLong()));
  }

  /** One link towards a root. */
  private final class Hop {
    private final Link link;
    private final List<Route> routes;
    private long pingedPosition;
    private long pingedMillis = NONE;
    private Message.Pong heard = new Message.Pong(0);
    private long heardAtMillis;
    private long queuedMillis;

    /** Where the link stood when this command began. It is no part of the state. */
    private long commandPosition;

    /** A probe may find a PING just sent, so the next one asks onward in its place. */
    private long curiousUntilMillis;

    /** A round trip with no queue, so that a neighbour which is merely far away shows no lag. */
    private long quickestMillis = marginMillis;

    Hop(Link link, List<Route> routes) {
      this.link = link;
      this.routes = routes;
    }

    /** Every hop is on a trade's route, which is the one most asked about. */
    boolean isOn(Route route) {
      return route == Route.TRADE || routes.contains(route);
    }

    private boolean isFresh() {
      return Lag.this.isFresh(heardAtMillis, context.nowMillis());
    }

    long millis(Route route) {
      return Math.max(isFresh() ? millisOn(route, heard) : 0, ownMillis());
    }

    long ownMillis() {
      return Math.max(
          isFresh() ? queuedMillis : 0,
          isAwaited() ? context.nowMillis() - pingedMillis - quickestMillis : 0);
    }

    private long heardMillis(Route route) {
      return Math.max(queuedMillis, millisOn(route, heard));
    }

    /** A PING is given up in the end, because a restore from a backup may lose it. */
    private boolean isAwaited() {
      return pingedMillis != NONE
          && context.nowMillis() - pingedMillis < context.ladder().longestAttemptMillis();
    }

    /** While there is a queue, even a little work is worth a PING. */
    void pingIfDue(Predicate<Route> keen) {
      if (link.sent() == pingedPosition) {
        return;
      }
      long oftenMillis = marginMillis / 4;
      boolean lagged =
          heardMillis(Route.TRADE) >= marginMillis / 2
              && context.nowMillis() - heardAtMillis < MARGINS_OF_A_STALL * marginMillis;
      boolean queueing =
          (lagged || isOnAny(keen))
              && context.nowMillis() - heardAtMillis + queuedMillis >= oftenMillis;
      int messages = queueing ? 1 : mayBeOutOfDate() ? MESSAGES_A_LATE_PING : MESSAGES_A_PING;
      if (link.sent() - pingedPosition >= messages && !isAwaited()) {
        ping();
      }
    }

    /**
     * A light institution would otherwise take a flood for seconds before it asked. Only a command
     * that has used the link counts, or the PING would show an internal one.
     */
    private boolean mayBeOutOfDate() {
      long ageMillis = context.nowMillis() - heardAtMillis;
      return link.sent() > commandPosition
          && context.config().role() == Role.INSTITUTION
          && ageMillis
              >= (heard.isBusy() ? 4 * marginMillis : context.ladder().longestAttemptMillis());
    }

    private boolean isOnAny(Predicate<Route> wanted) {
      for (Route route : routes) {
        if (wanted.test(route)) {
          return true;
        }
      }
      return false;
    }

    void pingIfQuiet() {
      if (!isAwaited()
          && !link.isCongested(context.limits())
          && context.nowMillis() - heardAtMillis >= marginMillis / 2) {
        ping();
      }
    }

    void ping() {
      // An institution never speaks of its children, since its parent must not know of them.
      long lagMillis =
          Math.max(
              isFresh() ? queuedMillis : 0,
              context.config().role() == Role.BANK ? belowMillis() : 0);
      boolean asksOnward = context.config().isFund() && context.nowMillis() <= curiousUntilMillis;
      link.send(new Message.Ping(Math.clamp(lagMillis, 0, Integer.MAX_VALUE), asksOnward));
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
        heard =
            new Message.Pong(
                pong.tradeMillis(),
                pong.securitiesMillis(),
                pong.cashMillis(),
                pong.isBusy() || link.sent() - pingedPosition >= 2 * MESSAGES_A_PING);
        heardAtMillis = nowMillis;
        pingedMillis = NONE;
        for (Route route : routes) {
          if (heardMillis(route) >= MARGINS_OF_A_STALL * marginMillis) {
            stalledMillis.put(route, nowMillis);
          }
        }
      }
    }

    void write(ByteWriter out) {
      out.writeLong(pingedPosition).writeLong(pingedMillis).writeLong(queuedMillis);
      MessageCodec.write(heard, out);
      out.writeLong(heardAtMillis).writeLong(quickestMillis).writeLong(curiousUntilMillis);
    }

    void restore(ByteReader in) {
      pingedPosition = in.readLong();
      pingedMillis = in.readLong();
      queuedMillis = in.readLong();
      heard = (Message.Pong) MessageCodec.read(in);
      heardAtMillis = in.readLong();
      quickestMillis = in.readLong();
      curiousUntilMillis = in.readLong();
    }
  }
}
