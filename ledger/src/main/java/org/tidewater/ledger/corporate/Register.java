package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The corporate actions that a ledger knows, and on which side of each record time a posting falls.
 */
final class Register {
  /** At the depository. Others may keep theirs longer. */
  static final int LIMIT = 10_000;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final int FILTER_BITS = 16;

  private final Context context;
  private final Book book;
  private final Watch watch;
  private final Retention retention;
  private final NavigableMap<ActionId, Distribution> all = new TreeMap<>();

  // These four follow from the rest.
  private final NavigableMap<ActionId, Distribution> open = new TreeMap<>();
  private final Map<Asset, NavigableMap<ActionId, Distribution>> followed = new TreeMap<>();

  /** A bit for each security that is followed, so that any other costs one load. */
  private long @Nullable [] filter;

  private long heapBytes;

  /** An action that is unknown, with a record time no later, has been paid and forgotten. */
  private long forgottenMillis;

  /** The vouchers of which the parent, after a loss, has given another amount than it first did. */
  private final Set<Asset> disputed = new TreeSet<>();

  private long tidyMillis = Timers.NEVER;

  Register(Context context, Book book, Watch watch, Retention retention) {
    this.context = context;
    this.book = book;
    this.watch = watch;
    this.retention = retention;
  }

  @Nullable Distribution find(ActionId id) {
    return all.get(id);
  }

  NavigableMap<ActionId, Distribution> all() {
    return all;
  }

  /** Those that have not ended. It is a copy, so they may end meanwhile. */
  List<Distribution> open() {
    return List.copyOf(open.values());
  }

  /** The same with no copy, so none may end meanwhile. */
  Stream<Distribution> stream() {
    return open.values().stream();
  }

  int openCount() {
    return open.size();
  }

  /** At the depository: whether an action that it has forgotten had this id. */
  boolean wasUsed(ActionId id) {
    return retention.wasUsed(id);
  }

  boolean wasForgotten(ActionTerms terms) {
    return terms.recordMillis() <= forgottenMillis;
  }

  /** Starts to follow an action's positions, in place of any action with that id. */
  Distribution begin(Message.Notice notice) {
    Distribution replaced = all.get(notice.terms().id());
    if (replaced != null) {
      remove(replaced);
    }
    Distribution one = new Distribution(notice);
    one.positions = new Positions(book, one.terms().security(), context.salt());
    one.doubt(watch.doubtOf(one.terms()));
    add(one);
    return one;
  }

  private void add(Distribution one) {
    all.put(one.id(), one);
    if (!one.hasEnded()) {
      open.put(one.id(), one);
    }
    if (one.positions != null) {
      followed.computeIfAbsent(one.terms().security(), _ -> new TreeMap<>()).put(one.id(), one);
      mark(one.terms().security());
    }
    heapBytes += one.ownBytes() + one.growingBytes();
  }

  private void remove(Distribution one) {
    dropPositions(one);
    all.remove(one.id());
    open.remove(one.id());
    retention.remove(one.id());
    heapBytes -= one.ownBytes();
  }

  private void dropPositions(Distribution one) {
    heapBytes -= one.growingBytes();
    if (one.positions != null) {
      if (one.stage() == ActionStage.DUE && one.toldPosition == Distribution.UNTOLD) {
        one.toldPosition = one.positions.sum();
      }
      followed.computeIfPresent(
          one.terms().security(),
          (_, its) -> its.remove(one.id()) != null && its.isEmpty() ? null : its);
    }
    one.positions = null;
  }

  /** Counts the memory that a change to an action takes. */
  void change(Distribution one, Runnable change) {
    heapBytes -= one.ownBytes() + one.growingBytes();
    change.run();
    heapBytes += one.ownBytes() + one.growingBytes();
  }

  void end(Distribution one) {
    change(one, () -> one.children.values().removeIf(position -> position == 0));
    if (one.stage() == ActionStage.WITHDRAWN) {
      dropPositions(one);
    }
    one.endedMillis = Math.max(1, context.nowMillis());
    open.remove(one.id());
    var _ = retention.ageMillis(one); // It counts from now.
    tidyMillis = Math.min(tidyMillis, retention.nextStepMillis());
  }

  /**
   * A neighbour may be rebuilt from as far back as postings are kept, and needs its actions too.
   */
  void tidy() {
    long nowMillis = context.nowMillis();
    if (nowMillis < tidyMillis) {
      return;
    }
    for (Distribution one : List.copyOf(all.values())) {
      long ageMillis = one.hasEnded() ? retention.ageMillis(one) : 0;
      if (ageMillis >= Retention.POSITIONS_KEPT_MILLIS) {
        dropPositions(one);
        if (ageMillis >= context.limits().postingsMillis()
            && !context.closures().keepsAllPostings()) {
          forgottenMillis = Math.max(forgottenMillis, one.terms().recordMillis());
          remove(one);
        }
      }
    }
    filter = null;
    followed.keySet().forEach(this::mark);
    tidyMillis = all.size() > open.size() ? retention.nextStepMillis() : Timers.NEVER;
  }

  long nextTimerMillis() {
    return tidyMillis;
  }

  private static int bitOf(Asset security) {
    return (int) ((security.packed() * GOLDEN_RATIO) >>> (Long.SIZE - FILTER_BITS));
  }

  private void mark(Asset security) {
    filter = filter != null ? filter : new long[(1 << FILTER_BITS) / Long.SIZE];
    filter[bitOf(security) / Long.SIZE] |= 1L << bitOf(security);
  }

  boolean followsAny() {
    return filter != null;
  }

  /** The actions on this security whose positions are kept, or null. */
  @Nullable Collection<Distribution> on(Asset security) {
    if (filter == null || (filter[bitOf(security) / Long.SIZE] & (1L << bitOf(security))) == 0) {
      return null;
    }
    Map<ActionId, Distribution> its = followed.get(security);
    return its == null ? null : its.values();
  }

  /**
   * The gate. No attempt with a later cut-off settles before the record, and none with an earlier
   * one starts after it, so what is bought after a record time cannot be sold before it.
   */
  boolean admits(Asset security, long cutoffMillis) {
    Collection<Distribution> its = on(security);
    if (its != null) {
      for (Distribution one : its) {
        if ((cutoffMillis > one.terms().recordMillis()) == (one.stage() == ActionStage.ANNOUNCED)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * A settlement goes by its cut-off, which is the same at every ledger, and a move by the clock.
   */
  boolean isAfterRecord(Distribution one, Cause cause) {
    Receipt receipt = cause.receipt();
    return receipt != null
        ? receipt.cutoff().epochMillis() > one.terms().recordMillis()
        : context.nowMillis() >= one.terms().recordMillis() || one.stage() != ActionStage.ANNOUNCED;
  }

  /** After a loss, the parent has said something else of proceeds that it had credited. */
  void dispute(Asset... vouchers) {
    disputed.addAll(List.of(vouchers));
    context.raise(Alarm.PROCEEDS_DIFFER);
  }

  /** See {@link RecordDates#mayDiffer}. */
  boolean mayDiffer(Asset voucher, long restarts) {
    return restarts > 0
        && (disputed.contains(voucher)
            || all.values().stream()
                .anyMatch(one ->
                    one.stage() == ActionStage.DUE
                        && one.toldAtRestarts != restarts
                        && one.voucher().equals(voucher)));
  }

  long heapBytes() {
    return heapBytes + retention.heapBytes();
  }

  Frozen freeze() {
    Frozen times =
        Frozen.copyOf(out -> {
          watch.write(out);
          out.writeLong(forgottenMillis).writeLong(tidyMillis).writeList(disputed, Asset::write);
        });
    Accounts names = all.isEmpty() ? null : book.frozenAccounts();
    List<Frozen> each =
        all.values().stream().map(one -> one.freeze(requireNonNull(names))).toList();
    return Frozen.inOrder(times, out -> out.writeList(each, Frozen::writeTo));
  }

  void restore(ByteReader in) {
    watch.restore(in);
    forgottenMillis = in.readLong();
    tidyMillis = in.readLong();
    disputed.addAll(in.readList(Asset::read));
    in.readList(_ -> Distribution.read(in, book, context.salt())).forEach(this::add);
  }
}
