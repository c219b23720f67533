package org.tidewater.replica.rejoin;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * Fetches one copy from one peer, a {@link FetchWindow} at a time: its slices, and then the pages
 * of history that it names.
 */
public final class CopyFetch {
  private static final int GIVE_UP_MILLIS = 2_000;

  /** The more that would have to be fetched again, the longer a pause is sat out. */
  private static final int PATIENCE_MILLIS_A_MIB = 100;

  private static final int MOST_PATIENCE_MILLIS = 10_000;

  /** On a slow link it asks about this often before it gives up. */
  private static final int TRIES = 4;

  private static final int ROUNDS_AHEAD = 3;

  private final PeerSender peers;
  private final PageExchange pages;
  private final int peer;
  private final long id;
  private final Position applied;
  private FetchWindow window = new FetchWindow();
  private final List<byte[]> parts = new ArrayList<>();
  private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream();

  /** Slices that came before their turn. */
  private final Map<Integer, byte[]> early = new TreeMap<>();

  private @Nullable Copy copy;
  private long edition;
  private int slices;

  /** 0 until one has come. */
  private int expectedSlices;

  private int askedSlices;
  private @Nullable Extent askedPages;
  private boolean asking;
  private boolean gentle;
  private long retryMillis;
  private long giveUpMillis;

  public CopyFetch(
      PeerSender peers, PageExchange pages, int peer, long id, Position applied, long nowMillis) {
    this.peers = peers;
    this.pages = pages;
    this.peer = peer;
    this.id = id;
    this.applied = applied;
    this.giveUpMillis = nowMillis + GIVE_UP_MILLIS;
  }

  /** For a replica that nobody has restarted, and so nobody is waiting for. */
  public void beGentle() {
    gentle = true;
    window.setGentle(true);
  }

  public boolean isGentle() {
    return gentle;
  }

  /** Returns the copy if this completes it. */
  public @Nullable Copy receive(PeerMessage.CopyPart slice, long nowMillis) {
    if (slice.id() != id) {
      return null;
    } else if (slice.parts() == 0) {
      giveUpMillis = nowMillis + GIVE_UP_MILLIS;
      asking &= expectedSlices > 0;
      return null;
    } else if (expectedSlices > 0 && slice.edition() != edition) {
      return null;
    }
    edition = slice.edition();
    expectedSlices = slice.parts();
    // Even a repeat shows that the link is busy with what was asked for.
    heard(nowMillis);
    if (slice.part() < slices || slice.part() >= slices + FetchWindow.MOST_SLICES) {
      return null;
    }
    early.put(slice.part(), slice.bytes());
    for (byte[] next = early.remove(slices); next != null; next = early.remove(++slices)) {
      if (Slice.addTo(unfinished, next)) {
        parts.add(unfinished.toByteArray());
        unfinished.reset();
      }
    }
    if (slices == expectedSlices) {
      copy = Copy.fromParts(parts);
      // Slices show life one by one. A round of pages is one message, so it must start small again.
      window = new FetchWindow();
      window.setGentle(gentle);
      asking = false;
    }
    return slices >= askedSlices ? progressed(nowMillis) : null;
  }

  /** Notes that all it asked for has arrived, and returns the copy if nothing more is needed. */
  public @Nullable Copy progressed(long nowMillis) {
    if (asking) {
      asking = false;
      window.end(nowMillis);
    }
    heard(nowMillis);
    retryMillis = nowMillis + window.restMillis();
    return missingPages() == null ? copy : null;
  }

  private void heard(long nowMillis) {
    retryMillis = asking ? nowMillis + window.waitMillis() : retryMillis;
    giveUpMillis =
        nowMillis + Math.max(patienceMillis(expectedSlices), TRIES * window.waitMillis());
  }

  private @Nullable Extent missingPages() {
    return copy == null ? null : pages.firstMissing(copy.image().state().extents());
  }

  static int patienceMillis(int slices) {
    long mib = ((long) slices * FetchWindow.SLICE_BYTES) >> 20;
    return Math.clamp(PATIENCE_MILLIS_A_MIB * mib, GIVE_UP_MILLIS, MOST_PATIENCE_MILLIS);
  }

  public int peer() {
    return peer;
  }

  public boolean hasFailed(long nowMillis) {
    return nowMillis >= giveUpMillis;
  }

  /** Asks for what comes next if that is due, and returns when it will be again. */
  public long step(long nowMillis) {
    if (nowMillis >= retryMillis) {
      if (asking) {
        window.timedOut();
        askedPages = null;
      } else {
        asking = true;
        window.begin(nowMillis);
      }
      retryMillis = nowMillis + window.waitMillis();
      ask();
    }
    return retryMillis;
  }

  /** On a link that has proved fast, the peer reads the next rounds while this one is written. */
  private void askForPages(Extent missing) {
    boolean isFast = window.isFast();
    long roundPages = window.request(missing, pages.pageBytes()).wanted().end() - missing.first();
    long end = Math.min(missing.end(), missing.first() + (isFast ? ROUNDS_AHEAD : 1) * roundPages);
    long from =
        askedPages != null && askedPages.series() == missing.series()
            ? Math.max(askedPages.end(), missing.first())
            : missing.first();
    for (; from < end; from += roundPages) {
      PeerMessage.PageRequest request =
          window.request(new Extent(missing.series(), from, missing.end()), pages.pageBytes());
      askedPages = request.wanted();
      peers.send(peer, request);
    }
  }

  private void ask() {
    Extent missing = missingPages();
    if (missing != null) {
      askForPages(missing);
      return;
    }
    askedSlices = Math.min(slices + window.slices(), Math.max(expectedSlices, 1));
    for (int slice = slices; slice < askedSlices; slice++) {
      if (!early.containsKey(slice)) {
        peers.send(peer, new PeerMessage.CopyRequest(id, applied, slice));
      }
    }
  }
}
