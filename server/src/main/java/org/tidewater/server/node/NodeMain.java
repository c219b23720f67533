package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DiskFailedException;
import org.tidewater.server.loop.Errors;
import org.tidewater.server.upgrade.LastSwitch;
import org.tidewater.server.upgrade.Releases;
import org.tidewater.server.upgrade.SwitchAudit;

/**
 * Runs a node as the whole process. It has no orderly shutdown: all that it acknowledged is already
 * on disk, so every stop takes the same, well-tested path as a crash.
 */
public final class NodeMain {
  /** The exit status after a disk failed or an invariant broke. */
  public static final int HALTED = 70;

  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  private static volatile boolean hasRehearsed;

  private NodeMain() {}

  /** Takes the configuration file. It starts faster than the CLI, so local networks use it. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      run(Path.of(arguments[0]));
    } catch (IOException e) {
      LOG.error("cannot start: {}", e.toString());
      System.exit(1);
    }
  }

  /** Never returns, unless the node cannot start for another reason than a failed disk. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    haltOnAnyError();
    String own = RunningRules.RULES.toString();
    String rules = LastSwitch.stagedRulesOf(configFile).orElse(own);
    if (!rules.equals(own)) {
      LOG.warn(
          "its data has the rules {}, so it runs that release from its releases folder, and not this one. If that is the earlier, run 'tidewater upgrade'",
          rules);
    }
    Callable<?> release =
        rules.equals(own)
            ? () -> takeOver(configFile, Set.of(), false)
            : new OtherRelease(Releases.beside(configFile), rules)
                .takingOver(configFile, Set.of(), false);
    while (true) {
      try {
        release = (Callable<?>) requireNonNull(release.call());
      } catch (IOException | InterruptedException | RuntimeException e) {
        throw e;
      } catch (Exception e) {
        throw new IOException(e);
      }
    }
  }

  /**
   * Serves until the next switch, and returns what does the same under the next release. Other
   * releases call this and {@link #rehearse} by reflection, so keep both as they are.
   */
  public static Callable<?> takeOver(Path configFile, Set<String> unbroken, boolean synced)
      throws IOException, InterruptedException {
    haltOnAnyError();
    Set<LedgerName> names = unbroken.stream().map(LedgerName::new).collect(Collectors.toSet());
    try {
      if (!hasRehearsed) {
        SwitchAudit.runIfSwitching(configFile);
      }
      Node node = Node.start(configFile, names, synced, NodeMain::halt);
      if (!hasRehearsed) {
        SelfWarming.start(configFile, node::loggedBytes);
      }
      return node.serveUntilSwitch();
    } catch (IOException | RuntimeException e) {
      if (DiskFailedException.isBehind(e)) {
        halt(e);
      }
      throw e;
    }
  }

  /** Throws if this release could not take over from the one that is serving in this process. */
  public static void rehearse(Path configFile) throws IOException {
    OtherRelease.keepLoaded(NodeMain.class.getClassLoader()); // 0.4.0 does not.
    Errors.escalateWhatNettyLogs();
    Rehearsal.run(configFile);
    hasRehearsed = true;
  }

  public static void haltOnAnyError() {
    Errors.escalateWhatNettyLogs();
    Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
      if (cause instanceof Error) {
        halt(cause);
      }
      LOG.error("the thread {} failed", thread.getName(), cause);
    });
  }

  public static void halt(Throwable cause) {
    try {
      LOG.error("halted", cause);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }
}
