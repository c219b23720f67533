package org.tidewater.replica.kept;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.tape.Chain;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;

/** Sends one base, a part at a time, so that no entry waits behind more than one. */
final class BaseUpload implements BaseSource {
  private static final int RETRY_MILLIS = 300;

  /** A run's first base holds all its history, so on a crowded machine it keeps to this pace. */
  private static final int CROWDED_BYTES_A_MILLI = 4 << 10;

  private final KeeperLine line;
  private final BooleanSupplier givesWay;
  private final DiskShelf shelf;
  private final Runnable release;
  private final Map<Series, LongFunction<byte[]>> tapes = new HashMap<>();
  private final CoverTag run;
  private final int term;
  private final Position position;
  private final Lineage lineage;
  private final long stateId;
  private final List<BaseContents.Pages> history = new ArrayList<>();

  private final List<BaseContents.PagePart> pageParts = new ArrayList<>();
  private int pagePartsStored;

  /** Where the parts of each bundle begin among those. */
  private final Map<Long, Integer> firstParts = new HashMap<>();

  /** None until they have been encoded. */
  private List<byte[]> chunks = List.of();

  private int chunksStored;
  private long dueMillis;
  private long restsUntilMillis;
  private int unanswered;
  private boolean failed;
  private boolean inQuota = true;

  /** Of the books as they now stand. */
  BaseUpload(KeeperLine line, Books books, CoverTag run, int term, @Nullable BaseContents last) {
    ReplicaStore store = books.store();
    LedgerImage image = books.freeze();
    this.line = line;
    this.givesWay = () -> last == null && books.raft().isCrowded();
    line.bases().take();
    this.shelf = store.shelf();
    this.run = run;
    this.term = term;
    this.position = image.position();
    this.lineage = image.lineage();
    this.stateId = line.nonce();
    List<Extent> needed = image.state().extents();
    this.release = shelf.hold(needed);
    if (last != null) {
      last.history().stream().filter(pages -> pages.overlaps(needed)).forEach(history::add);
    }
    List<Extent> unsent =
        needed.stream().map(this::unsent).filter(pages -> pages.first() < pages.end()).toList();
    // A bundle for each series, or the register would keep the others at the keeper for ever.
    for (Extent pages : unsent) {
      history.add(BaseContents.Pages.of(line.nonce(), pages, shelf.pageBytes()));
      firstParts.put(history.getLast().bundle().id(), pageParts.size());
      pageParts.addAll(history.getLast().parts(shelf.pageBytes()));
    }
    store.inBackground(
        image.state()::chunks,
        encoded -> {
          chunks = encoded;
          books.wake();
        });
  }

  /** A tape grows only at its end. */
  private Extent unsent(Extent needed) {
    long sentEnd =
        history.stream()
            .map(BaseContents.Pages::extent)
            .filter(sent -> sent.series() == needed.series())
            .mapToLong(Extent::end)
            .reduce(0, Math::max);
    return new Extent(
        needed.series(), Math.clamp(sentEnd, needed.first(), needed.end()), needed.end());
  }

  @Override
  public void receive(KeeperFrame.Stored stored) {
    unanswered = 0;
    if (stored.bundle() == stateId && stored.parts() != chunksStored) {
      chunksStored = stored.parts();
      dueMillis = 0;
    } else if (firstParts.containsKey(stored.bundle())) {
      notePages(stored.bundle(), firstParts.get(stored.bundle()) + stored.parts());
    }
  }

  /** The keeper may have swept pages that it once had, even those of an earlier bundle. */
  private void notePages(long bundle, int lacked) {
    if (lacked < pagePartsStored
        ? isOf(bundle, lacked)
        : lacked > pagePartsStored && isOf(bundle, pagePartsStored)) {
      pagePartsStored = lacked;
      dueMillis = 0;
    }
  }

  private boolean isOf(long bundle, int part) {
    return part >= 0 && part < pageParts.size() && pageParts.get(part).bundle() == bundle;
  }

  @Override
  public long step(long nowMillis) {
    if (isStored()) {
      leaveQuota();
    }
    if (chunks.isEmpty() || isStored()) {
      return Long.MAX_VALUE;
    }
    dueMillis = Math.max(dueMillis, restsUntilMillis);
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + RETRY_MILLIS;
      unanswered++;
      if (pagePartsStored < pageParts.size()) {
        sendPages(pageParts.get(pagePartsStored), nowMillis);
      } else {
        put(stateId, chunksStored, chunks.get(chunksStored), nowMillis);
      }
    }
    return dueMillis;
  }

  private boolean isStored() {
    return !chunks.isEmpty()
        && pagePartsStored >= pageParts.size()
        && chunksStored >= chunks.size();
  }

  @Override
  public @Nullable Stored stored() {
    return isStored() ? new Stored(position, contents()) : null;
  }

  /** How many parts it has sent since the keeper last answered. */
  int unanswered() {
    return unanswered;
  }

  private void sendPages(BaseContents.PagePart part, long nowMillis) {
    Extent pages = part.pages();
    LongFunction<byte[]> tape = tapes.computeIfAbsent(pages.series(), one -> Chain.on(shelf, one));
    ByteWriter out = new ByteWriter();
    try {
      for (long page = pages.first(); page < pages.end(); page++) {
        out.writeBytes(tape.apply(page));
      }
      put(part.bundle(), part.part(), out.toArray(), nowMillis);
    } catch (PageLostException e) {
      failed = true; // A peer's page will mend it, if it is still needed.
    }
  }

  private void put(long bundle, int part, byte[] plain, long nowMillis) {
    restsUntilMillis =
        givesWay.getAsBoolean() ? nowMillis + plain.length / CROWDED_BYTES_A_MILLI : 0;
    line.send(new KeeperFrame.Put(run, term, bundle, part, line.sealPart(bundle, part, plain)));
  }

  private void leaveQuota() {
    if (inQuota) {
      inQuota = false;
      line.bases().giveBack();
    }
  }

  @Override
  public void end() {
    leaveQuota();
    release.run();
  }

  @Override
  public boolean hasFailed() {
    return failed;
  }

  private BaseContents contents() {
    long bytes = chunks.stream().mapToLong(chunk -> chunk.length).sum();
    return new BaseContents(
        lineage, new KeptRun.Bundle(stateId, chunks.size()), bytes, List.copyOf(history));
  }
}
