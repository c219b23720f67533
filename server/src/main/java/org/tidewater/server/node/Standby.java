package org.tidewater.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.api.json.UpgradeState.Stage;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Switchover;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.http.control.Upgrades;
import org.tidewater.server.upgrade.Releases;

/** The release that is staged beside a running node: it warms that, and makes way for it. */
final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final String OWN = RunningRules.RULES.toString();
  private static final int IDLE_MILLIS = 1_000;
  private static final int SWITCHING_MILLIS = 5;
  private static final int PREPARING_MILLIS = 100;

  /** What came of the staging at that time. */
  private record Trial(
      long stagedMillis,
      Stage stage,
      @Nullable String rules,
      @Nullable OtherRelease release,
      @Nullable String problem) {}

  private final Path configFile;
  private final Releases releases;
  private final List<RunningHost> hosts;
  private final Semaphore news = new Semaphore(0);

  private volatile Trial trial = new Trial(0, Stage.NONE, null, null, null);
  private volatile @Nullable Rules target;
  private volatile @Nullable String obstacle;
  private @Nullable Thread warmer;

  Standby(Path configFile, List<RunningHost> hosts) {
    this.configFile = configFile;
    this.releases = Releases.beside(configFile);
    this.hosts = hosts;
  }

  void wake() {
    news.release();
  }

  /** Returns once every ledger here has left these rules, and the next release is at hand. */
  OtherRelease awaitSuccessor() throws InterruptedException {
    Rules next = askForTarget();
    while (next == null) {
      boolean woken = news.tryAcquire(IDLE_MILLIS, TimeUnit.MILLISECONDS);
      next = woken ? askForTarget() : null;
      if (next == null) {
        warmIfStaged();
      }
    }
    target = next;
    long stamp = next.stamp();
    while (!onEveryHost(host -> host.leave(stamp))) {
      Thread.sleep(SWITCHING_MILLIS);
    }
    return awaitJar(next.toString());
  }

  private @Nullable Rules askForTarget() {
    return hosts.stream()
        .flatMap(host -> host.ask(Switchover::target).join().stream())
        .findFirst()
        .map(Rules::new)
        .orElse(null);
  }

  private boolean onEveryHost(Function<RunningHost, CompletableFuture<Boolean>> question) {
    return hosts.stream().map(question).toList().stream().allMatch(CompletableFuture::join);
  }

  /** Meanwhile its replicas still vote, which peers that have yet to stop may need. */
  private OtherRelease awaitJar(String rules) throws InterruptedException {
    OtherRelease release = rules.equals(trial.rules()) ? trial.release() : null;
    while (release == null) {
      try {
        release = new OtherRelease(releases, rules);
      } catch (IOException | UncheckedIOException e) {
        if (obstacle == null) {
          LOG.warn(
              "serves nobody until it has the next release: {}, with 'tidewater upgrade' or 'tidewater stage'",
              e.getMessage());
        }
        obstacle = e.getMessage();
        Thread.sleep(IDLE_MILLIS);
      }
    }
    return release;
  }

  private void warmIfStaged() {
    long stagedMillis = releases.stagedMillis();
    if ((stagedMillis != trial.stagedMillis() || isTrialStale())
        && (warmer == null || !warmer.isAlive())) {
      warmer = Thread.ofPlatform().daemon().name("standby").start(() -> warm(stagedMillis));
    }
  }

  private boolean isTrialStale() {
    return trial.stage() == Stage.READY
        && !onEveryHost(host -> host.ask(one -> !one.mustRehearseAgain()));
  }

  private void warm(long stagedMillis) {
    String rules = null;
    try {
      rules = releases.named(Releases.NEXT).filter(named -> !named.equals(OWN)).orElse(null);
      if (rules == null) {
        hosts.forEach(RunningHost::abandonSwitch);
        trial = new Trial(stagedMillis, Stage.NONE, null, null, null);
        return;
      }
      OtherRelease release = new OtherRelease(releases, rules);
      trial = new Trial(stagedMillis, Stage.WARMING, rules, release, null);
      if (!releases.has(OWN)) {
        // Whichever release starts this process from now on can then run its data.
        var _ = releases.add(RunningRules.place());
      }
      // An emptied disk can then follow its peers or its keeper, whichever side of the switch they
      // are on.
      releases.name(Releases.FIRST, OWN);
      hosts.forEach(RunningHost::prepareSwitch);
      while (!onEveryHost(host -> host.ask(Switchover::isPrepared))) {
        Thread.sleep(PREPARING_MILLIS);
      }
      release.rehearse(configFile);
      LOG.info("the release with the rules {} is staged, and ready to take over", rules);
      trial = new Trial(stagedMillis, Stage.READY, rules, release, null);
    } catch (IOException | RuntimeException | InterruptedException e) {
      LOG.warn("the staged release cannot take over: {}", e.toString());
      hosts.forEach(RunningHost::abandonSwitch);
      trial =
          new Trial(
              stagedMillis,
              Stage.REFUSED,
              rules,
              null,
              e.getClass() == IOException.class ? e.getMessage() : e.toString());
    }
  }

  private UpgradeState state(boolean keeperLags) {
    Rules next = target;
    Trial last = trial;
    long stagedMillis = releases.stagedMillis();
    if (next != null) {
      return new UpgradeState(OWN, Stage.SWITCHING, next.toString(), obstacle, keeperLags);
    } else if (stagedMillis != last.stagedMillis()) {
      wake();
      return new UpgradeState(
          OWN, stagedMillis == 0 ? Stage.NONE : Stage.WARMING, null, null, keeperLags);
    }
    return new UpgradeState(OWN, last.stage(), last.rules(), last.problem(), keeperLags);
  }

  Upgrades seenFrom(Switchover host) {
    return new Upgrades() {
      @Override
      public UpgradeState state(LedgerName ledger) {
        return Standby.this.state(host.owesBase(ledger));
      }

      @Override
      public boolean begin(LedgerName ledger, String rules) {
        return host.begin(ledger, HexFormat.fromHexDigitsToLong(rules));
      }

      @Override
      public void cancel() throws IOException {
        releases.unstage(OWN);
      }
    };
  }
}
