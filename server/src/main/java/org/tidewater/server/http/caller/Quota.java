package org.tidewater.server.http.caller;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.Rights;

/**
 * What one credential may take of its replica, so that no client can exhaust the heap or hold up
 * the loop.
 */
public final class Quota {
  private static final long MAX_HELD_BYTES = 32 << 20;
  private static final int MAX_SIDE_JOBS = 4;

  private final LoopShare time = new LoopShare(2);
  private final ReadTurns.Line requests = new ReadTurns.Line();
  private final ReadTurns.Line streams = new ReadTurns.Line();
  private final RequestRoom room;
  private final boolean operator;
  private long heldBytes;
  private long refusals;
  private int sideJobs;
  private CompletableFuture<?> lastSideJob = CompletableFuture.completedFuture(null);

  Quota(RequestRoom room, Rights rights) {
    this.room = room;
    this.operator = rights == Rights.OPERATOR;
  }

  public ReadTurns.Line requests() {
    return requests;
  }

  /** Apart from its requests, which would otherwise wait behind every stream's backlog. */
  public ReadTurns.Line streams() {
    return streams;
  }

  /**
   * Runs work on those threads after this credential's earlier work, so that others get between.
   * Throws if too much is waiting.
   */
  public <T> CompletableFuture<T> inOrder(Supplier<T> work, Executor threads, Executor loop) {
    if (sideJobs >= MAX_SIDE_JOBS) {
      throw exceeded();
    }
    sideJobs++;
    CompletableFuture<T> done = lastSideJob.handleAsync((_, _) -> work.get(), threads);
    lastSideJob = done.handle((_, _) -> null);
    var _ = lastSideJob.thenRunAsync(() -> sideJobs--, loop);
    return done;
  }

  /**
   * Counts heads until they are answered, bodies until they are carried out, and replies that the
   * client has not taken.
   */
  public void hold(long bytes) {
    heldBytes += bytes;
    room.add(bytes);
  }

  public void release(long bytes) {
    hold(-bytes);
  }

  public boolean isFull() {
    return isFullBesides(0);
  }

  /**
   * For a request that has begun, and holds so much. The room never refuses it for its own size.
   */
  public boolean isFullBesides(long ownBytes) {
    if (heldBytes > MAX_HELD_BYTES) {
      refusals++;
      return true;
    }
    boolean full = room.isFullFor(heldBytes, operator, ownBytes);
    if (full) {
      room.noteRefusal();
    }
    return full;
  }

  /** Grows whenever a request is refused for room that this credential shares. */
  public long refusals() {
    return refusals + room.refusals();
  }

  /**
   * Whether it holds room for which a request has been refused since {@code refusals} was read. One
   * that holds most of the room does, though the room is no longer full once the refused have gone.
   */
  public boolean isInTheWaySince(long refusalsThen) {
    return refusals() > refusalsThen
        && heldBytes > RequestRoom.LITTLE_BYTES
        && (heldBytes > Math.min(MAX_HELD_BYTES, room.capacity() / 2)
            || room.isFullFor(heldBytes, operator, 0));
  }

  /** Others' long answers must not keep a desk that holds little from a short write. */
  public boolean isFullForShort() {
    return heldBytes > RequestRoom.LITTLE_BYTES && isFull();
  }

  /** Makes a write's answer that may be long, unless this credential has had its share. */
  <T> Optional<T> spend(Supplier<T> read) {
    return isFull() ? Optional.empty() : time.spend(read);
  }

  /** The same for a step that gives nothing. Returns whether it ran. */
  public boolean allow(Runnable step) {
    return !isFull() && time.allow(step);
  }

  public static ApiException exceeded() {
    return new ApiException(
        ErrorCode.OVERLOADED,
        null,
        "this credential, or all together, have too much in progress here; try again shortly");
  }
}
