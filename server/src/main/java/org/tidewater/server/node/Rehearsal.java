package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.operator.Cards;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Salt;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.store.Store;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.ListenNames;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NamedFiles;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.upgrade.Releases;
import org.tidewater.server.upgrade.SwitchAudit;

/**
 * What a staged release does while another serves. It changes nothing on disk. There is no way back
 * from a switch, so it tries all that a start could refuse, which also warms that code.
 */
final class Rehearsal {
  private static final Pattern OF_A_NODE =
      Pattern.compile("(org/tidewater/(?:protocol|ledger|replica|server|api/json)/[^-]*)\\.class");

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  private Rehearsal() {}

  static void run(Path configFile) throws IOException {
    loadClasses();
    NodeConfig config = ConfigFiles.readNode(configFile);
    NamedFiles.check(config, configFile);
    ListenNames.check(config, configFile);
    NodeFiles files = NodeFiles.read(config, configFile);
    Path data = files.data();
    long memoryMib = 0;
    for (LoopConfig loop : config.loops()) {
      Path recorded = data.resolve(loop.host() + ".json");
      FixedSettings settings = FixedSettings.of(config, loop);
      settings.under(requireNonNull(FixedSettings.read(recorded).rules())).checkAgainst(recorded);
      var _ = settings.digestFor(loop.host(), files.keys());
      Directory directory = Acquaintances.read(files, loop);
      var _ = Cards.toJson(directory.cards());
      var _ = new NodeTls(config, loop.host(), files.folder(), directory);
      for (ReplicaConfig replica : config.hostConfig(loop).replicas()) {
        memoryMib += openBooks(DataDirectory.diskAt(data.resolve(loop.host().value())), replica);
      }
    }
    Node.requireHeap(configFile, memoryMib);
    practise(Releases.beside(configFile).folder().resolve("practice"));
  }

  private static void practise(Path scratch) throws IOException {
    LOG.info(
        "a staged release warms up on a network of its own, whose names all begin with 'practice'");
    Folders.deleteIfExists(scratch);
    Practice.runIn(scratch, new Practice.Course(250, 30, Duration.ofSeconds(8), () -> true));
  }

  /** Returns their memory limit. */
  private static int openBooks(Disk disk, ReplicaConfig replica) throws IOException {
    LedgerReader books =
        Store.peek(disk, replica.ledger(), new Salt(new SecureRandom().nextLong()));
    for (Link link : books.links().all()) {
      String unfit = books.levels().whyUnfit(link.neighbour());
      if (unfit != null) {
        throw new IOException(replica.name() + ": " + unfit);
      }
    }
    SwitchAudit.requireOwnPostings(books, disk);
    return books.limits().memoryMib();
  }

  private static void loadClasses() throws IOException {
    try (ZipFile jar = new ZipFile(RunningRules.place().toFile())) {
      for (ZipEntry entry : jar.stream().toList()) {
        Matcher name = OF_A_NODE.matcher(entry.getName());
        if (name.matches()) {
          Class.forName(name.group(1).replace('/', '.'));
        }
      }
    } catch (ClassNotFoundException e) {
      throw new IOException("its jar is damaged: " + e, e);
    }
  }
}
