package org.tidewater.server.translate;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Loss;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Fitness;

/** A ledger's links, closures and recovery, as the API shows them. */
public final class Conditions {
  private Conditions() {}

  /**
   * Only fresh books show revisions. A control that named a stale one could succeed without raising
   * it, and leave a late copy of its opposite free to land.
   */
  public static Condition of(Replica replica, Instant startedAt, Consistency consistency) {
    LedgerReader ledger = replica.inspect();
    boolean fresh = consistency == Consistency.FRESH;
    Health health = ledger.health(ledger.nowMillis());
    return new Condition(
        ledger.config().name().value(),
        startedAt,
        Instant.ofEpochMilli(ledger.nowMillis()),
        replica.status().isCaughtUp() ? null : true,
        stage(replica),
        ledger.closures().isDraining(),
        fresh ? ledger.closures().of(null).revision().number() : null,
        ledger.closures().holdsCards() ? true : null,
        ledger.closures().keepsAllPostings() ? true : null,
        ledger.config().role() == Role.INSTITUTION
            ? new Condition.Funds(
                ledger.recovery().children().size(), ledger.recovery().countedFunds())
            : null,
        Alarms.raised(replica, health),
        fresh ? ledger.alarmRevision().number() : null,
        ledger.totalsRule().required(),
        fresh ? ledger.totalsRule().revision().number() : null,
        health.openInstructions(),
        health.expects() + health.locks(),
        limits(ledger.limits()),
        used(ledger, health),
        hearsActions(ledger),
        ledger.links().all().stream().map(link -> link(replica, link, fresh)).toList(),
        LedgerViews.cover(replica.keeper()),
        loss(ledger));
  }

  /** Null if the ledger has never lost work. */
  public static @Nullable Loss loss(LedgerReader ledger) {
    var loss = ledger.loss();
    return loss.epoch() == 0
        ? null
        : new Loss(
            loss.epoch(),
            Instant.ofEpochMilli(loss.fromMillis()),
            Instant.ofEpochMilli(loss.untilMillis()),
            ledger.lostSpans().spans().stream()
                .filter(span -> span.fromMillis() < loss.fromMillis())
                .map(span ->
                    new Loss.Span(
                        Instant.ofEpochMilli(span.fromMillis()),
                        Instant.ofEpochMilli(span.untilMillis())))
                .toList(),
            ledger.mayHaveForgottenLostWork() ? true : null);
  }

  private static Condition.Stage stage(Replica replica) {
    Recovery recovery = replica.inspect().recovery();
    if (replica.fitness() == Fitness.DISKS_OLD) {
      return Condition.Stage.HALTED; // Such a group has no leader, so its books cannot say so.
    }
    return switch (recovery.stage()) {
      case SERVING ->
          recovery.awaitsParent() ? Condition.Stage.UNCONFIRMED : Condition.Stage.SERVING;
      case FROM_BACKUP, CONFIRMING -> Condition.Stage.UNCONFIRMED;
      case BEHIND -> Condition.Stage.BEHIND;
      case HALTED -> Condition.Stage.HALTED;
      case REBUILDING -> Condition.Stage.REBUILDING;
    };
  }

  private static Map<String, Integer> limits(Limits limits) {
    Map<String, Integer> byName = new LinkedHashMap<>();
    for (Limit limit : Limit.values()) {
      byName.put(Json.name(limit), limits.of(limit));
    }
    return byName;
  }

  private static Map<String, Long> used(LedgerReader ledger, Health health) {
    Map<String, Long> byName = new TreeMap<>();
    Alarms.useOfLimits(ledger, health).forEach((limit, used) -> byName.put(Json.name(limit), used));
    return byName;
  }

  /** An idle link says nothing of its level, but a ledger with one has never held a security. */
  public static boolean hearsActions(LedgerReader ledger) {
    Branch branch = ledger.config().securities();
    LedgerName parent = branch == null ? null : branch.parent();
    return parent == null
        || ledger.links().get(parent).received() == 0
        || ledger.levels().route(Tree.SECURITIES) >= Dialect.THIRD_LEVEL;
  }

  private static Condition.LinkCondition link(Replica replica, Link link, boolean fresh) {
    LedgerReader ledger = replica.inspect();
    LedgerName neighbour = link.neighbour();
    boolean child = !ledger.config().trusts(neighbour);
    boolean isExcused =
        ledger.recovery().isServing()
            ? ledger.closures().isExcused(neighbour)
            : ledger.recovery().isExcused(neighbour);

    return new Condition.LinkCondition(
        neighbour.value(),
        link.sent(),
        link.acknowledged(),
        link.received(),
        child ? ledger.closures().isSuspended(neighbour) : null,
        child && fresh ? ledger.closures().of(neighbour).revision().number() : null,
        child ? ledger.recordsOf(neighbour) : null,
        gap(ledger, neighbour),
        isExcused ? true : null,
        ledger.recovery().isUnwitnessed(neighbour) ? true : null,
        replica.tooLateFor().contains(neighbour) ? true : null,
        replica.isSilent(neighbour) ? true : null,
        ledger.closures().hasLeft(neighbour) ? true : null);
  }

  private static Condition.@Nullable Gap gap(LedgerReader ledger, LedgerName neighbour) {
    Recovery recovery = ledger.recovery();
    if (recovery.stage() == Recovery.Stage.REBUILDING) {
      return ledger.rebuild().isAsked(neighbour) ? null : Condition.Gap.NONE;
    }
    Command.Compared compared = recovery.comparison(neighbour);
    if (compared != null && !recovery.awaits(neighbour)) {
      return new Condition.Gap(compared.lostSent(), compared.lostReceived());
    }
    boolean othersAwaited =
        recovery.isServing() && recovery.awaitsParent() && !recovery.isUnheard(neighbour);
    return othersAwaited ? Condition.Gap.NONE : null;
  }
}
