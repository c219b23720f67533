package org.tidewater.server.translate;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Condition;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.LedgerName;

/** A ledger's links, closures and recovery, as the API shows them. */
public final class Conditions {
  private Conditions() {}

  public static Condition of(Ledger ledger, Instant startedAt) {
    Health health = ledger.health(ledger.nowMillis());
    return new Condition(
        ledger.config().name().value(),
        startedAt,
        Instant.ofEpochMilli(ledger.nowMillis()),
        switch (ledger.recovery().stage()) {
          case SERVING ->
              ledger.recovery().awaitsParent()
                  ? Condition.Stage.UNCONFIRMED
                  : Condition.Stage.SERVING;
          case FROM_BACKUP, CONFIRMING -> Condition.Stage.UNCONFIRMED;
          case BEHIND -> Condition.Stage.BEHIND;
        },
        ledger.closures().isDraining(),
        ledger.closures().of(null).revision().number(),
        LedgerViews.alarms(health),
        ledger.alarmRevision().number(),
        health.openInstructions(),
        health.expects() + health.locks(),
        ledger.links().all().stream().map(link -> link(ledger, link)).toList());
  }

  private static Condition.LinkCondition link(Ledger ledger, Link link) {
    LedgerName neighbour = link.neighbour();
    boolean child = !ledger.config().trusts(neighbour);

    return new Condition.LinkCondition(
        neighbour.value(),
        link.sent(),
        link.acknowledged(),
        link.received(),
        child ? ledger.closures().isSuspended(neighbour) : null,
        child ? ledger.closures().of(neighbour).revision().number() : null,
        child ? ledger.recordsOf(neighbour) : null,
        gap(ledger.recovery(), neighbour));
  }

  private static Condition.@Nullable Gap gap(Recovery recovery, LedgerName neighbour) {
    Command.Compared compared = recovery.comparison(neighbour);
    if (compared != null) {
      return new Condition.Gap(compared.lostSent(), compared.lostReceived());
    }
    boolean othersAwaited =
        recovery.isServing() && recovery.awaitsParent() && !recovery.isUnheard(neighbour);
    return othersAwaited ? Condition.Gap.NONE : null;
  }
}
