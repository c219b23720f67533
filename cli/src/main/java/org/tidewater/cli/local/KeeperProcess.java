package org.tidewater.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.KeeperSettings;
import org.tidewater.server.keeper.KeeperMain;

/** A keeper on this machine, through all its lives. */
public final class KeeperProcess extends LocalProcess {
  /** A keeper with a slow disk may have a quarter of its heap to write. */
  private static final Duration STOP_WAIT = Duration.ofSeconds(60);

  private final KeeperSettings settings;

  /** Each keeper in the folder, found if an earlier command left it running. */
  static List<KeeperProcess> allOf(NetworkFolder network, Launcher launcher) throws IOException {
    Map<Path, ProcessHandle> handStarted = HandStarted.all();
    List<KeeperProcess> keepers = new ArrayList<>();
    for (KeeperFolder folder : network.keepers()) {
      keepers.add(new KeeperProcess(folder, launcher, handStarted));
    }
    return keepers;
  }

  /** Lets each close its runs, and returns when all are gone. Stop their ledgers first. */
  static void stopAll(List<KeeperProcess> keepers) {
    keepers.forEach(LocalProcess::askToEnd);
    Instant end = Instant.now().plus(STOP_WAIT);
    for (KeeperProcess keeper : keepers) {
      while (keeper.pid().isPresent() && Instant.now().isBefore(end)) {
        LockSupport.parkNanos(2_000_000);
      }
      keeper.kill();
    }
  }

  private KeeperProcess(
      KeeperFolder folder, Launcher launcher, Map<Path, ProcessHandle> handStarted)
      throws IOException {
    super(folder.config(), "keeper", KeeperMain.class, launcher, handStarted);
    settings = folder.settings();
  }

  @Override
  public Address lastAddress() {
    return settings.address();
  }

  public Set<LedgerName> ledgers() {
    return settings.ledgers().keySet();
  }

  /** An operator's folder also has copies of keepers that run elsewhere. */
  public boolean hasRunHere() {
    return Files.isDirectory(home().resolve(settings.dataDirectory()));
  }

  /** Unlike {@link #kill}, this leaves no run broken. */
  public void stop() {
    stopAll(List.of(this));
  }
}
