package org.tidewater.server.upgrade;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToIntFunction;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.Folders;

/**
 * One host's folder and recorded settings, and the drafts that are to take their place.
 *
 * @param jvmOptions none unless it is its process's only ledger
 */
record StoppedHost(
    HostConfig config, FixedSettings settings, DataDirectory data, List<String> jvmOptions) {
  private static final String DRAFT = ".upgrading";
  static final String KEPT = ".before-" + RunningRules.RULES;

  boolean hasData() {
    return Files.exists(folder(""));
  }

  boolean isCurrent() throws IOException {
    return Files.exists(recorded("")) && FixedSettings.read(recorded("")).hasRunningRules();
  }

  boolean hasDraft() {
    return Files.exists(recorded(DRAFT));
  }

  boolean hasKept() {
    return Files.exists(folder(KEPT));
  }

  void discardDraft() throws IOException {
    Files.deleteIfExists(recorded(DRAFT));
    Folders.deleteIfExists(folder(DRAFT));
  }

  /** A ledger with no file in {@code logEnds} has never started. */
  void draft(Path logEnds, ToIntFunction<ReplicaConfig> memoryMib) throws IOException {
    Disk disk = data.disk(new HostId(config.id() + DRAFT));
    for (ReplicaConfig replica : config.replicas()) {
      Path backup = logEnds.resolve(replica.name() + ".twb");
      if (Files.exists(backup)) {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(backup))) {
          new BackupReader(in).carryOver(replica.ledger(), disk, memoryMib.applyAsInt(replica));
        }
      }
    }
    WholeFile.save(recorded(DRAFT), ConfigFiles.toJson(settings));
  }

  /** It can be cut short and run again. The settings go last, and until then a start is refused. */
  void adoptDraft() throws IOException {
    if (Files.exists(folder(DRAFT))) {
      if (!hasKept()) {
        rename(Files.createDirectories(folder("")), folder(KEPT));
      }
      rename(folder(DRAFT), folder(""));
    }
    if (hasDraft()) {
      if (Files.exists(recorded(""))) {
        WholeFile.save(recorded(KEPT), Files.readString(recorded("")));
      }
      rename(recorded(DRAFT), recorded(""));
    }
  }

  Path folder(String suffix) {
    return data.file(config.id() + suffix);
  }

  private Path recorded(String suffix) {
    return data.file(config.id() + ".json" + suffix);
  }

  private void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    Sync.one(data.file("."));
  }
}
