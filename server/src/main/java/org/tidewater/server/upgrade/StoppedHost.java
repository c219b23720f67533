package org.tidewater.server.upgrade;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.DiskSurvey;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DiskFailedException;
import org.tidewater.server.disk.Folders;

/**
 * One host's folder and recorded settings, and the draft that is to take their place. The old
 * folder is only ever renamed. Any change here can be cut short and made again.
 *
 * @param data its data directory, which the caller has locked unless it only asks
 */
record StoppedHost(HostConfig config, Path data) {
  static final String KEPT = ".before-" + RunningRules.RULES;

  private static final String DRAFT = ".upgrade-" + RunningRules.RULES;
  private static final String SCRATCH = ".unpacking";

  List<LedgerName> ledgers() {
    return config.replicas().stream().map(ReplicaConfig::name).toList();
  }

  HostFolder folder(String suffix) {
    return new HostFolder(data.resolve(config.id() + suffix), ledgers());
  }

  Path draftFile() {
    return data.resolve(config.id() + DRAFT);
  }

  private Path recorded(String suffix) {
    return data.resolve(config.id() + ".json" + suffix);
  }

  boolean hasSettings() {
    return Files.exists(recorded(""));
  }

  boolean isCurrent() throws IOException {
    return hasSettings() && FixedSettings.read(recorded("")).hasRunningRules();
  }

  /** Whether it has logged an entry under this release, after which no draft may replace it. */
  boolean hasRun() throws IOException {
    Draft origin = folder("").origin();
    if (origin != null) {
      return folder("").isAheadOf(origin);
    }
    DiskSurvey survey = isCurrent() ? folder("").survey() : DiskSurvey.ofNothing();
    return ledgers().stream().anyMatch(ledger -> survey.furthest(ledger).isAfter(Position.START));
  }

  private boolean isSetAside() throws IOException {
    return Files.exists(folder(KEPT).path())
        && (folder("").origin() != null || (folder("").isEmpty() && !isCurrent()));
  }

  /** What a draft would replace: the folder, or what an earlier draft replaced. */
  HostFolder source() throws IOException {
    return folder(isSetAside() ? KEPT : "");
  }

  /** Why this host's files cannot be set aside, or null. */
  @Nullable String whyStuck() throws IOException {
    if (isSetAside()) {
      return null;
    } else if (Files.exists(folder(KEPT).path())) {
      return folder(KEPT).path() + " is from an earlier upgrade; move it away";
    }
    return folder("").origin() == null
        ? null
        : "%s is upgraded already, and %s is gone; put that back, or leave this replica's data out"
            .formatted(folder("").path(), folder(KEPT).path());
  }

  /**
   * Why the draft must not replace these files, or null. A log that was counted must be the very
   * one that was gathered. Any other only has to hold nothing that the draft lacks.
   */
  @Nullable String whyRefuses(Draft draft) throws IOException {
    if (!draft.host().equals(config.id())) {
      return "it is for %s; send each replica its own".formatted(draft.host());
    } else if (draft.equals(folder("").origin())) {
      return null;
    } else if (hasRun()) {
      return "this replica has run on this release since it was gathered; delete the draft";
    }
    String stuck = whyStuck();
    boolean counted = draft.ends().stream().anyMatch(Draft.End::counted);
    return stuck != null
            || source().digest().equals(draft.source())
            || (!counted && !source().isAheadOf(draft))
        ? stuck
        : "it was not made from this replica's data as it is now, and may lack acknowledged writes;"
            + " keep this data, stop every replica, gather them again and repeat the upgrade";
  }

  /** The settings go last, and until then the old folder counts as the host's. */
  void adoptDraft() throws IOException {
    Draft draft = Draft.packedIn(draftFile());
    String refusal = whyRefuses(draft);
    if (refusal != null) {
      throw new IOException(draftFile() + ": " + refusal + " (docs/operate/upgrade.md)");
    }
    DiskFailedException.during(() -> putInPlace(draft));
  }

  private void putInPlace(Draft draft) throws IOException {
    if (!draft.equals(folder("").origin())) {
      putBack();
      Path scratch = emptyScratch();
      try {
        Draft.unpack(draftFile(), scratch);
        if (hasSettings()) {
          WholeFile.save(recorded(KEPT), Files.readString(recorded("")));
        }
        rename(Files.createDirectories(folder("").path()), folder(KEPT).path());
        rename(scratch, folder("").path());
      } finally {
        emptyScratch();
      }
    }
    WholeFile.save(recorded(""), ConfigFiles.toJson(draft.settings()));
  }

  /** Undoes an adoption, or a part of one. Only if it has not {@linkplain #hasRun run} since. */
  void putBack() throws IOException {
    if (!isSetAside()) {
      return;
    }
    if (Files.exists(recorded(KEPT))) {
      WholeFile.save(recorded(""), Files.readString(recorded(KEPT)));
    } else {
      Files.deleteIfExists(recorded(""));
    }
    if (Files.exists(folder("").path())) {
      rename(folder("").path(), emptyScratch());
    }
    rename(folder(KEPT).path(), folder("").path());
    Files.deleteIfExists(recorded(KEPT));
    emptyScratch();
  }

  /** Returns its path, where there is now nothing. */
  Path emptyScratch() throws IOException {
    Folders.deleteIfExists(folder(SCRATCH).path());
    return folder(SCRATCH).path();
  }

  private void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    Sync.one(data);
  }
}
