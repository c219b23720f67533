package org.tidewater.replica.kept;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.kept.BaseContents.PagePart;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;

/**
 * Brings one replica's log up to the end of a run that takes no more, by way of its base if need
 * be.
 */
final class Download {
  private static final int RETRY_MILLIS = 500;

  private final KeeperLine line;
  private final Comeback.Replica replica;
  private final DiskShelf shelf;
  private final KeptRun run;

  private Position reached;
  private @Nullable BaseContents base;
  private final List<byte[]> chunks = new ArrayList<>();
  private List<Extent> needed = List.of();
  private final ArrayDeque<PagePart> pageParts = new ArrayDeque<>();
  private boolean installing;
  private long nonce;
  private long dueMillis;
  private KeeperFrame.@Nullable Lack lack;

  Download(KeeperLine line, Comeback.Replica replica, DiskShelf shelf, KeptRun run) {
    this.line = line;
    this.replica = replica;
    this.shelf = shelf;
    this.run = run;
    this.reached = replica.applied();
    this.nonce = line.nonce();
    Command.Stop stop = line.stopBefore(run);
    if (stop != null && stop.index() > reached.index()) {
      beginBase(); // The entries before it are of other rules.
    }
  }

  /** Asks for what comes next, and returns when it will again. */
  long step(long nowMillis) {
    if (!installing && nowMillis >= dueMillis) {
      line.send(next());
    }
    dueMillis = nowMillis >= dueMillis ? nowMillis + RETRY_MILLIS : dueMillis;
    return dueMillis;
  }

  private KeeperFrame.Request next() {
    if (base == null) {
      return new KeeperFrame.ReadEntries(nonce, run.tag(), reached);
    } else if (chunks.size() < base.state().parts()) {
      return new KeeperFrame.ReadPart(nonce, run.tag(), base.state().id(), chunks.size());
    }
    PagePart first = pageParts.element();
    return new KeeperFrame.ReadPart(nonce, run.tag(), first.bundle(), first.part());
  }

  void receive(KeeperFrame.Found found) {
    if (found.nonce() != nonce || lack != null) {
      return;
    }
    nonce = line.nonce();
    dueMillis = 0;
    try {
      switch (found) {
        case KeeperFrame.Entries(long _, EntryRun sealed) -> take(line.open(sealed));
        case KeeperFrame.Part(long _, byte[] sealed) -> take(whole(base), sealed);
        case KeeperFrame.Missing(long _, KeeperFrame.Lack why) -> {
          if (why == KeeperFrame.Lack.TRIMMED && base == null) {
            reachBase();
          } else {
            lack = why;
          }
        }
      }
    } catch (MalformedException e) {
      lack = KeeperFrame.Lack.DAMAGED;
    }
  }

  private static <T> T whole(@Nullable T base) {
    if (base == null) {
      throw new MalformedException("there is no base");
    }
    return base;
  }

  private void take(EntryRun entries) {
    if (!entries.previous().equals(reached) || entries.entries().isEmpty()) {
      lack = KeeperFrame.Lack.DAMAGED;
    } else if (replica.absorb(entries, run.committed().index())) {
      reached = entries.last();
    } else {
      lack = KeeperFrame.Lack.FORKED;
    }
  }

  /** A base replaces the whole log, so one that the log holds would cost the entries after it. */
  private void reachBase() {
    Position position = whole(run.base()).position();
    if (position.index() > reached.index()
        && replica.absorb(EntryRun.emptyAfter(position), position.index())) {
      reached = position;
    } else {
      beginBase();
    }
  }

  private void beginBase() {
    KeptRun.Base kept = whole(run.base());
    BaseContents contents = line.open(kept);
    if (replica.isForkedFrom(kept.position(), contents.lineage())) {
      lack = KeeperFrame.Lack.FORKED;
      return;
    }
    base = contents;
    pageParts.addAll(contents.pageParts(shelf.pageBytes()));
  }

  private void take(BaseContents contents, byte[] sealed) {
    if (chunks.size() < contents.state().parts()) {
      chunks.add(line.openPart(contents.state().id(), chunks.size(), sealed));
      needed = Snapshot.of(chunks).extents();
    } else {
      PagePart part = pageParts.remove();
      shelve(part.pages(), new ByteReader(line.openPart(part.bundle(), part.part(), sealed)));
    }
    if (chunks.size() == contents.state().parts() && pageParts.isEmpty()) {
      install(contents.lineage());
    }
  }

  private void shelve(Extent pages, ByteReader in) {
    for (long page = pages.first(); page < pages.end(); page++) {
      byte[] bytes = in.readBytes();
      // Its own snapshot may name the page, and a crash would tear one that was written again.
      if (isNeeded(pages.series(), page)
          && !Arrays.equals(shelf.find(pages.series(), page), bytes)) {
        shelf.write(pages.series(), page, bytes);
      }
    }
  }

  private boolean isNeeded(Series series, long page) {
    return needed.stream().anyMatch(all -> all.series() == series && all.contains(page));
  }

  private void install(Lineage lineage) {
    Position position = whole(run.base()).position();
    installing = true;
    replica.install(
        new LedgerImage(Snapshot.of(List.copyOf(chunks)), lineage, EntryRun.emptyAfter(position)),
        () -> {
          installing = false;
          reached = position;
          dueMillis = 0;
        });
    base = null;
    chunks.clear();
  }

  KeptRun run() {
    return run;
  }

  boolean isDone() {
    return reached.equals(run.last());
  }

  boolean isInstalling() {
    return installing;
  }

  long reachedIndex() {
    return reached.index();
  }

  /** Why it cannot go on, or null. */
  KeeperFrame.@Nullable Lack lack() {
    return lack;
  }
}
