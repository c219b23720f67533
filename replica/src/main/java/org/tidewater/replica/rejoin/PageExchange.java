package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.tape.Chain;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.kept.Salvage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * Passes pages of history between replicas: those that a copy names and this disk lacks, and those
 * that need repair. A sealed page is the same everywhere and carries its own checksum, so any
 * peer's will do, and each goes straight to the disk.
 */
public final class PageExchange {
  private static final int RUN_BYTES = 1 << 20;

  private final PeerSender peers;
  private final DiskShelf shelf;
  private final Supplier<LedgerReader> ledger;
  private final PageRepair repair;
  private final @Nullable Salvage salvage;
  private final RaftContext context;

  /** Null until the first step, when there is a ledger. */
  private @Nullable Scrub scrub;

  /** Pages past the ledger's own, kept track of so that a broken copy need not start again. */
  private final Map<Series, Extent> fetched = new EnumMap<>(Series.class);

  /** What a copy was last found to lack. */
  private @Nullable Extent awaited;

  /** The older postings that a copy last lacked, and how far it may leave them for later. */
  private @Nullable Extent surveyed;

  private long deferredEnd;

  public PageExchange(
      PeerSender peers,
      RaftContext context,
      Supplier<LedgerReader> ledger,
      Predicate<Position> applied,
      @Nullable KeeperLine keeper,
      Observer observer) {
    this.peers = peers;
    this.shelf = context.store().shelf();
    this.ledger = ledger;
    this.salvage =
        keeper == null
            ? null
            : new Salvage(
                keeper,
                context.store(),
                new Salvage.Owner(() -> ledger.get().extents(), applied, this::abandon));
    this.repair = new PageRepair(peers, context, this::own, salvage, observer);
    this.context = context;
  }

  /** Returns whether it took a copy further. */
  public boolean receive(int peer, PeerMessage.Pages message) {
    return switch (message) {
      case PeerMessage.PageRequest request -> {
        serve(peer, request.wanted());
        yield false;
      }
      case PeerMessage.PageRun run -> store(peer, run);
    };
  }

  public void receive(KeeperFrame.Reply reply) {
    if (salvage != null) {
      salvage.receive(reply);
    }
  }

  private void abandon() {
    repair.abandon();
  }

  private void serve(int peer, Extent wanted) {
    int most = RUN_BYTES / pageBytes();
    long count =
        Math.min(most, Math.min(wanted.end(), own(wanted.series()).end()) - wanted.first());
    List<byte[]> pages =
        shelf.findAll(
            new Extent(wanted.series(), wanted.first(), wanted.first() + Math.max(0, count)));
    for (int i = 0; i < pages.size(); i++) {
      if (pages.get(i).length == 0) {
        repair.suspectAsked(wanted.series(), wanted.first() + i);
      }
    }
    if (!pages.isEmpty()) {
      List<byte[]> sent =
          wanted.series() == Series.POSTINGS ? chained(wanted.first(), pages) : pages;
      peers.send(peer, new PeerMessage.PageRun(wanted.series(), wanted.first(), sent));
    }
  }

  /**
   * Withholds all before a break, since false pages chain to each other and to the last true one.
   */
  private List<byte[]> chained(long first, List<byte[]> postings) {
    List<byte[]> pages = new ArrayList<>(postings);
    long end = first + pages.size();
    byte[] next = own(Series.POSTINGS).contains(end) ? shelf.find(Series.POSTINGS, end) : null;
    for (int i = pages.size() - 1; i >= 0; i--) {
      byte[] page = pages.get(i).length == 0 ? null : pages.get(i);
      if (page != null && next != null && !Chain.follows(page, next)) {
        Collections.fill(pages.subList(0, i + 1), new byte[0]);
        break;
      }
      next = page;
    }
    return pages;
  }

  private boolean store(int peer, PeerMessage.PageRun run) {
    long ownEnd = own(run.series()).end();
    boolean further = false;
    boolean mended = false;
    long number = run.first();
    for (byte[] page : run.pages()) {
      byte[] sound = shelf.isSound(number, page) ? page : null;
      if (number < ownEnd) {
        mended |= repair.offer(peer, run.series(), number, sound);
      } else if (sound != null || run.series() == Series.POSTINGS) {
        further |= add(run.series(), number, sound);
      } else {
        break;
      }
      number++;
    }
    if (mended) {
      // A durable snapshot may name these already, and then no replay would write them again.
      shelf.syncNow(List.of(new Extent(run.series(), run.first(), Math.min(number, ownEnd))));
    }
    return further;
  }

  /**
   * No log entry reads a posting, so a copy need not wait for a page of them that its peer lacks.
   */
  private boolean add(Series series, long number, byte @Nullable [] page) {
    Extent before = fetched.get(series);
    // A late duplicate is not written: a snapshot may name that page by now, and a write can tear.
    if (before != null && number < before.end()) {
      return false;
    }
    boolean follows = before != null && before.end() == number;
    // Nor is one that has overtaken an earlier round.
    if (!follows && (awaited == null || awaited.series() != series || awaited.first() != number)) {
      return false;
    }
    if (page != null) {
      shelf.write(series, number, page);
    } else {
      if (shelf.find(series, number) != null) {
        shelf.write(series, number, new byte[pageBytes()]); // Nothing vouches for what was there.
      }
      repair.suspectOnceKept(number);
    }
    long first = before != null && follows ? before.first() : number;
    fetched.put(series, new Extent(series, first, number + 1));
    return true;
  }

  /** Takes a step of checking and mending this replica's own pages. */
  public void repair(long nowMillis) {
    if (scrub == null) {
      repair.checkAfterStart(ledger.get().extents());
      scrub =
          new Scrub(
              context.store(),
              () -> ledger.get().extents(),
              bad -> repair.suspect(bad.series(), bad.first()),
              context.random().nextDouble(),
              nowMillis);
    }
    scrub.step(nowMillis);
    repair.step(nowMillis);
  }

  public boolean isRepairing(long nowMillis) {
    return repair.isUnderWay(nowMillis);
  }

  /** Call it with the pages of a copy that is about to be installed. */
  public void fetchTheRestOf(List<Extent> named, int peer, boolean gently) {
    for (Extent all : named) {
      Extent older = shelf.olderFiles(all);
      long first = Math.max(older.first(), own(all.series()).end());
      if (all.series() == Series.POSTINGS && first < older.end()) {
        repair.fetchOnceKept(new Extent(Series.POSTINGS, first, older.end()), peer, gently);
      }
    }
  }

  public boolean lacksHistory() {
    return repair.lacksPages();
  }

  public long nextRepairMillis() {
    return Math.min(repair.dueMillis(), scrub == null ? 0 : scrub.dueMillis());
  }

  int pageBytes() {
    return shelf.pageBytes();
  }

  /** The next of these pages that a copy must still fetch, oldest first, or null. */
  @Nullable Extent firstMissing(List<Extent> wanted) {
    for (Extent extent : wanted) {
      long from = Math.max(extent.first(), own(extent.series()).end());
      if (extent.series() == Series.POSTINGS) {
        from = endOfDeferred(from, shelf.olderFiles(extent).end());
      }
      Extent got = fetched.get(extent.series());
      if (got != null && got.contains(from)) {
        from = got.end();
      } else if (got != null && from < got.first()) {
        fetched.remove(extent.series()); // This peer's copy reaches further back than the last did.
      }
      if (from < extent.end()) {
        awaited = new Extent(extent.series(), from, extent.end());
        return awaited;
      }
    }
    return null;
  }

  /**
   * No entry reads a posting, so the older ones can follow once the replica serves. But not those
   * at whose place the disk has a page already: it may be of a course that the books never took,
   * and would be trusted from then on.
   */
  private long endOfDeferred(long first, long olderEnd) {
    Extent older = new Extent(Series.POSTINGS, first, Math.max(first, olderEnd));
    if (!older.equals(surveyed)) {
      surveyed = older;
      deferredEnd = older.isEmpty() ? first : shelf.unwritten(older).end();
    }
    return deferredEnd;
  }

  private Extent own(Series series) {
    return Extent.of(series, ledger.get().extents());
  }
}
