package org.tidewater.server.http.caller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.Rights;
import org.tidewater.server.memory.MemoryBudget;

/**
 * Bounds one replica's downloads, each of which has a thread. It is used on the loop.
 *
 * <p>One that reads a frozen ledger keeps the old version of whatever changes meanwhile, and with a
 * slow reader that may be everything. The heap has room for one more ledger at its memory limit, so
 * the downloads share that.
 */
public final class DownloadRoom {
  private static final int MOST = 8;
  private static final int MOST_OF_A_DESK = 2;

  /** Desks together cannot keep the operator from a backup or an export. */
  private static final int MOST_WITH_A_DESK = 6;

  /** After this, a download that is not an operator's gives up its memory to any other. */
  private static final long TENURE_NANOS = Duration.ofMinutes(5).toNanos();

  /** One download's share of the room. */
  public static final class Place {
    private final Caller caller;
    private final long sinceNanos;
    private final Runnable breakOff;
    private final MemoryBudget.Lease frozen;

    private Place(Caller caller, long sinceNanos, MemoryBudget.Lease frozen, Runnable breakOff) {
      this.caller = caller;
      this.sinceNanos = sinceNanos;
      this.frozen = frozen;
      this.breakOff = breakOff;
    }

    private boolean yieldsTo(Caller newcomer, long nowNanos) {
      return frozen.bytes() > 0
          && !caller.rights().include(Rights.OPERATOR)
          && (newcomer.rights().include(Rights.OPERATOR) || nowNanos - sinceNanos > TENURE_NANOS);
    }
  }

  private final LongSupplier limitBytes;
  private final LongSupplier nanoTime;
  private final MemoryBudget budget;

  /** Oldest first. */
  private final List<Place> places = new ArrayList<>();

  DownloadRoom(LongSupplier limitBytes, LongSupplier nanoTime, MemoryBudget budget) {
    this.budget = budget;
    this.limitBytes = limitBytes;
    this.nanoTime = nanoTime;
  }

  /**
   * Throws if there is no room.
   *
   * @param frozenBytes the size of the frozen ledger that it reads, or 0
   * @param breakOff ends it early
   */
  public Place enter(Caller caller, long frozenBytes, Runnable breakOff) {
    long own = places.stream().filter(it -> it.caller.client().equals(caller.client())).count();
    boolean full =
        caller.subtree().isWhole()
            ? places.size() >= MOST
            : places.size() >= MOST_WITH_A_DESK || own >= MOST_OF_A_DESK;
    long nowNanos = nanoTime.getAsLong();
    List<Place> staying = places.stream().filter(it -> !it.yieldsTo(caller, nowNanos)).toList();
    if (full || !fits(caller, frozenBytes, staying)) {
      throw new ApiException(
          ErrorCode.OVERLOADED, null, "too many downloads are in progress here; try again shortly");
    }
    for (Place other : List.copyOf(places)) {
      if (other.yieldsTo(caller, nowNanos) && !fits(caller, frozenBytes, places)) {
        breakOff(other);
      }
    }
    Place place =
        new Place(caller, nowNanos, budget.lease(MemoryBudget.Use.FROZEN, frozenBytes), breakOff);
    places.add(place);
    return place;
  }

  /**
   * A replica that holds a peer's copy beside its own ledger has no room for a third. Ledgers with
   * no limit, and those of one process, have only its heap to go by.
   *
   * @param copyBytes the size of the copy that this replica is taking, or 0
   */
  public void makeWayForCopies(long copyBytes) {
    for (Place place : List.copyOf(places)) {
      boolean overLimit = copyBytes > 0 && copyBytes + frozenBytes(places) > limitBytes.getAsLong();
      if (place.frozen.bytes() > 0 && (overLimit || budget.lacksRoomForCopies())) {
        breakOff(place);
      }
    }
  }

  private void breakOff(Place place) {
    place.frozen.close();
    place.breakOff.run();
  }

  private static long frozenBytes(List<Place> some) {
    return some.stream().mapToLong(place -> place.frozen.bytes()).sum();
  }

  /**
   * One always fits the limit, so that a ledger that is over it can still be backed up. And no
   * desk's files can keep an operator from a backup, which at first shares all its pages.
   */
  private boolean fits(Caller newcomer, long bytes, List<Place> others) {
    long taken = frozenBytes(others);
    boolean fitsLimit = taken == 0 || taken + bytes <= limitBytes.getAsLong();
    boolean fitsBudget =
        newcomer.rights().include(Rights.OPERATOR)
            || budget.hasRoom(MemoryBudget.Use.FROZEN, bytes, frozenBytes(places) - taken);
    return bytes == 0 || (fitsLimit && fitsBudget);
  }

  public void leave(Place place) {
    place.frozen.close();
    places.remove(place);
  }
}
