package org.tidewater.server.metrics;

import java.math.BigDecimal;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.replica.answer.HostStats;
import org.tidewater.replica.answer.LeaderFigures;

/** The figures that warn of trouble before a trade is late. */
final class RiskMetrics {
  private RiskMetrics() {}

  /** Securities share one series, since a ledger may hold thousands. */
  static void addExposure(Scrape page, Exposure exposure) {
    page.seconds("claim.least.time.left", exposure.claimTimeLeftMillis());
    page.seconds("claim.least.recent.margin", exposure.claimMarginMillis());
    exposure
        .lockedCash()
        .forEach((currency, units) ->
            page.gauge(
                "locked.cash",
                BigDecimal.valueOf(units, AssetCodes.scale(currency)),
                "currency",
                currency.code()));
    page.gauge("locked.securities", exposure.lockedSecurities());
    page.gauge("locked.securities.units", exposure.lockedUnits());
  }

  static void addClosures(Scrape page, LedgerReader ledger) {
    Closures closures = ledger.closures();
    page.flag("draining", closures.isDraining());
    page.gauge(
        "suspended.children",
        ledger.links().all().stream()
            .map(Link::neighbour)
            .filter(child -> closures.isSuspended(child) && !closures.hasLeft(child))
            .count());
  }

  static void addMemory(Scrape page, LedgerReader ledger) {
    page.gauge("memory.used.bytes", ledger.usedBytes());
    page.gauge("memory.limit.bytes", (long) ledger.limits().memoryMib() << 20);
  }

  static void addGroup(Scrape page, LeaderFigures vitals) {
    page.gauge("replicas", vitals.replicas());
    page.seconds("queue.delay", vitals.queueDelayMillis());
    for (LeaderFigures.Follower follower : vitals.followers()) {
      String[] tag = {"follower", Integer.toString(follower.replica())};
      page.gauge("follower.lag.entries", follower.lag(), tag);
      page.flag("follower.heard", follower.clockOffsetMillis().isPresent(), tag);
      follower
          .clockOffsetMillis()
          .ifPresent(millis -> page.seconds("follower.clock.offset", millis, tag));
    }
  }

  static void addTimes(Scrape page, HostStats stats, long wallMillis) {
    page.counter("host.sync.seconds", stats.syncMillis() / 1e3);
    page.seconds("host.longest.sync", stats.longestSyncMillis());
    page.seconds("host.longest.turn", stats.longestTurnMillis());
    page.seconds("clock", wallMillis);
  }
}
