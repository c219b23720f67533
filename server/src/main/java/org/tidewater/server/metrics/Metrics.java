package org.tidewater.server.metrics;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.tidewater.api.json.Json;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.HostStats;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.peer.PeerNetwork;
import org.tidewater.server.translate.Alarms;
import org.tidewater.server.trust.Directory;

/**
 * One replica's figures in Prometheus's text format. They are read when asked for, so they cost a
 * trade nothing. The only names in them are the ledger's own and its neighbours'.
 */
public record Metrics(
    Host host,
    Directory directory,
    PeerNetwork network,
    Clock clock,
    File dataFolder,
    Supplier<Instant> certificateExpiry) {

  /** Call it on the host's loop. */
  public String scrape(LedgerName ledger) {
    Replica replica = Objects.requireNonNull(host.replica(ledger));
    Health health = replica.inspect().health(replica.agreedMillis());
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      registry.config().commonTags("ledger", ledger.value());
      Scrape page = new Scrape(registry);
      addReplica(page, replica.status());
      addKeeper(page, replica.keeper());
      addStore(page, replica.objectStore());
      addLedger(page, health);
      Alarms.all(replica, health)
          .forEach((name, count) -> page.gauge("alarms", count, "alarm", name));
      addSizes(page, replica.inspect(), health);
      addLinks(page, ledger, health);
      addHost(page, host.stats());
      RiskMetrics.addExposure(page, replica.inspect().exposure(replica.agreedMillis()));
      RiskMetrics.addClosures(page, replica.inspect());
      RiskMetrics.addMemory(page, replica.inspect());
      RiskMetrics.addGroup(page, host.vitals(ledger));
      RiskMetrics.addTimes(page, host.stats(), clock.wallMillis());
      return registry.scrape();
    } finally {
      registry.close();
    }
  }

  private static void addReplica(Scrape page, ReplicaStatus status) {
    page.flag("replica.leader", status.isLeader());
    page.flag("replica.caught.up", status.isCaughtUp());
    page.flag("replica.diverged", status.phase() == ReplicaStatus.Phase.DIVERGED);
    page.flag("replica.knows.leader", status.leader().isPresent());
    page.gauge("replica.term", status.term());
    page.gauge("replica.last.index", status.lastIndex());
    page.gauge("replica.applied.index", status.appliedIndex());
    page.gauge("replica.backlog", status.backlog());
  }

  private static void addKeeper(Scrape page, KeeperStatus keeper) {
    page.flag("covered", keeper.state() == KeeperStatus.State.COVERED);
    page.flag("keeper.halted", keeper.state() == KeeperStatus.State.HALTED);
    page.gauge("keeper.kept.index", keeper.keptIndex());
  }

  private static void addStore(Scrape page, StoreStatus store) {
    page.gauge("history.budget.bytes", store.budgetBytes());
    page.gauge("store.bytes", store.storedBytes());
    page.gauge("store.lag.bytes", store.lagBytes());
    page.counter("store.failures", store.failures());
  }

  private static void addLedger(Scrape page, Health health) {
    page.gauge("open.instructions", health.openInstructions());
    page.gauge("open.expects", health.expects());
    page.gauge("open.locks", health.locks());
    page.gauge("overdue.locks", health.overdueLocks());
    page.gauge("matching.records", health.matching());
    page.gauge("unacknowledged.messages", health.unacknowledged());
    page.counter("locks.settled", health.settledLocks());
    page.counter("locks.refunded", health.refundedLocks());
    page.gauge("attempts.window", health.attempts().window());
    page.gauge("attempts.queued", health.attempts().queued());
    page.counter("attempts.opened", health.attempts().opened());
    page.counter("attempts.lapsed", health.attempts().lapsed());
    page.flag("frozen", health.isFrozen());
  }

  private static void addSizes(Scrape page, LedgerReader books, Health health) {
    Alarms.useOfLimits(books, health)
        .forEach((limit, used) -> {
          page.gauge("limit", books.limits().of(limit), "limit", Json.name(limit));
          page.gauge("limit.used", used, "limit", Json.name(limit));
        });
    page.gauge("kept.instructions", books.keptWeight());
    page.counter("finished.instructions", books.outcomeCount());
    Map<String, Long> pages = new TreeMap<>();
    for (Extent extent : books.extents()) {
      String kind = extent.series().level() == 0 ? Json.name(extent.series()) : "index";
      pages.merge(kind, extent.end() - extent.first(), Long::sum);
    }
    pages.forEach((kind, count) ->
        page.gauge("history.bytes", count * books.limits().pageBytes(), "kind", kind));
  }

  private void addLinks(Scrape page, LedgerName ledger, Health health) {
    Map<LedgerName, List<HostId>> neighbours = new LinkedHashMap<>(directory.circle(ledger));
    Replica replica = Objects.requireNonNull(host.replica(ledger));
    boolean leads = replica.status().isLeader();
    neighbours.keySet().removeIf(replica.inspect().closures()::hasLeft);
    List<HostId> group = Objects.requireNonNull(neighbours.remove(ledger));
    group.forEach(network::dial);
    page.gauge("replicas.connected", connected(group));
    neighbours.forEach((neighbour, hosts) -> {
      String[] tag = {"neighbour", neighbour.value()};
      if (leads) {
        hosts.forEach(network::dial);
      }
      page.gauge("link.connected.replicas", connected(hosts), tag);
      page.flag("link.stalled", health.stalledLinks().contains(neighbour), tag);
    });
  }

  private void addHost(Scrape page, HostStats stats) {
    page.counter("host.turns", stats.turns());
    page.counter("host.syncs", stats.syncs());
    page.counter("host.logged.bytes", stats.loggedBytes());
    page.counter("host.snapshots", stats.snapshots());
    page.counter("host.sent.frames", stats.sentFrames());
    page.counter("host.refused.frames", stats.refusedFrames());
    page.counter("host.refused.connections", network.refusedConnections());
    Runtime runtime = Runtime.getRuntime();
    page.gauge("heap.used.bytes", runtime.totalMemory() - runtime.freeMemory());
    page.gauge("heap.max.bytes", runtime.maxMemory());
    page.gauge("disk.free.bytes", dataFolder.getUsableSpace());
    page.gauge("disk.size.bytes", dataFolder.getTotalSpace());
    page.gauge("process.heap.after.gc.bytes", ProcessUse.heapAfterGcBytes());
    page.counter("process.cpu.milliseconds", ProcessUse.cpuTime().toMillis());
    page.gauge("certificate.expiry.timestamp.seconds", certificateExpiry.get().getEpochSecond());
  }

  private long connected(List<HostId> hosts) {
    return hosts.stream().filter(network::reaches).count();
  }
}
