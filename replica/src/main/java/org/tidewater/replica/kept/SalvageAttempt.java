package org.tidewater.replica.kept;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.kept.BaseContents.PagePart;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.MendingShelf;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;

/**
 * Gets one page, and those that follow it, from one run. The run's base holds the older pages. A
 * later one is made again, by applying the run's entries to a second copy of the books.
 */
final class SalvageAttempt {
  private final KeeperLine line;
  private final ReplicaStore store;
  private final DiskShelf shelf;
  private final Salvage.Owner owner;
  private final Extent page;
  private final CoverTag run;
  private final long lastIndex;
  private final ArrayDeque<PagePart> pageParts = new ArrayDeque<>();
  private final List<byte[]> chunks = new ArrayList<>();

  /** Null unless the page must be made again. */
  private @Nullable BaseContents base;

  private @Nullable StateMachine books;
  private Position reached = Position.START;
  private Runnable release = () -> {};
  private boolean over = true;

  SalvageAttempt(
      KeeperLine line,
      ReplicaStore store,
      Salvage.Owner owner,
      @Nullable KeptRun kept,
      Extent page) {
    this.line = line;
    this.store = store;
    this.shelf = store.shelf();
    this.owner = owner;
    this.page = page;
    this.run = kept == null ? CoverTag.NONE : kept.tag();
    this.lastIndex = kept == null ? 0 : kept.last().index();
    KeptRun.Base sealed = kept == null ? null : kept.base();
    // Restored books use the numbers of lost pages again, for other contents.
    if (kept != null && sealed != null && owner.applied().test(sealed.position())) {
      reached = sealed.position();
      try {
        begin(line.open(sealed), line.isOfOwnRules(kept));
      } catch (MalformedException e) {
        over = true;
      }
    }
  }

  private void begin(BaseContents contents, boolean canReplay) {
    contents.pageParts(shelf.pageBytes()).stream()
        .filter(part -> part.pages().overlaps(page))
        .forEach(pageParts::add);
    base = pageParts.isEmpty() ? contents : null;
    over = pageParts.isEmpty() && !canReplay;
  }

  /** Null while the books are being made. */
  KeeperFrame.@Nullable Request next(long nonce) {
    if (books != null) {
      return new KeeperFrame.ReadEntries(nonce, run, reached);
    } else if (!pageParts.isEmpty()) {
      return new KeeperFrame.ReadPart(
          nonce, run, pageParts.element().bundle(), pageParts.element().part());
    }
    return base == null
        ? null
        : new KeeperFrame.ReadPart(nonce, run, base.state().id(), chunks.size());
  }

  void receive(KeeperFrame.Found found) {
    try {
      switch (found) {
        case KeeperFrame.Entries(long _, EntryRun sealed) -> apply(line.open(sealed));
        case KeeperFrame.Part(long _, byte[] sealed) -> take(sealed);
        case KeeperFrame.Missing _ -> over = true;
      }
    } catch (MalformedException | PageLostException e) {
      over = true;
    }
  }

  private void take(byte[] sealed) {
    if (!pageParts.isEmpty()) {
      PagePart part = pageParts.remove();
      shelve(part.pages(), new ByteReader(line.openPart(part.bundle(), part.part(), sealed)));
    } else if (base != null) {
      chunks.add(line.openPart(base.state().id(), chunks.size(), sealed));
      if (chunks.size() == 1) {
        gather(base, Snapshot.of(chunks).extents());
      }
    }
    over = base == null;
    if (base != null && pageParts.isEmpty() && chunks.size() == base.state().parts()) {
      base = null;
      store.inBackground(
          () -> store.thawToMend(chunks),
          thawed -> {
            books = thawed;
            chunks.clear();
          });
    }
  }

  /** Entries may read pages that the base names, and that this disk has let go or never had. */
  private void gather(BaseContents contents, List<Extent> named) {
    release = shelf.hold(named);
    List<Extent> absent = new ArrayList<>(shelf.lacking(named));
    for (Extent theirs : named) {
      long ownFirst = owner.kept(theirs.series()).first();
      if (theirs.first() < ownFirst) {
        absent.add(new Extent(theirs.series(), theirs.first(), ownFirst));
      }
    }
    contents.pageParts(shelf.pageBytes()).stream()
        .filter(part -> absent.stream().anyMatch(part.pages()::overlaps))
        .forEach(pageParts::add);
  }

  private void shelve(Extent pages, ByteReader in) {
    for (long number = pages.first(); number < pages.end(); number++) {
      byte[] bytes = in.readBytes();
      // An earlier file must fill from its start, or its length would hide the gap.
      if (base != null || number >= page.first()) {
        new MendingShelf(shelf).write(pages.series(), number, bytes);
      }
    }
    shelf.syncNow(List.of(pages));
  }

  private void apply(EntryRun entries) {
    over = books == null || entries.entries().isEmpty() || !entries.previous().equals(reached);
    if (books == null || over) {
      return;
    }
    List<Extent> before = books.extents();
    for (Entry entry : entries.entries()) {
      over |= !owner.applied().test(entry.position());
      if (!over) {
        EntryBody.apply(entry.body(), books, (_, _) -> {});
        reached = entry.position();
      }
    }
    over |= reached.index() >= lastIndex;
    shelf.syncNow(
        books.extents().stream()
            .map(all -> new Extent(all.series(), Extent.of(all.series(), before).end(), all.end()))
            .toList());
  }

  boolean isOver() {
    return over;
  }

  /** Returns the page that it was for. */
  Extent close() {
    release.run();
    return page;
  }
}
