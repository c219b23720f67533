package org.tidewater.ledger.posting;

import java.util.BitSet;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.protocol.value.Asset;

/**
 * The postings of one account or group up to some moment, for any thread to draw statements from.
 * It follows their trails back from the first known state after the period, which is a checkpoint
 * or the present, and reads only the {@link Stretch stretches} on them.
 */
public final class AccountHistory {
  private final Postings postings;
  private final LostSpans lost;
  private final FrozenTape tape;
  private final @Nullable AccountPath top;
  private final int firstStretch;
  private final int lastStretch;
  private final Trails trails;
  private final Supplier<SortedMap<Asset, Long>> balancesNow;

  AccountHistory(
      Postings postings,
      LostSpans lost,
      @Nullable AccountPath top,
      int firstStretch,
      Trails trails,
      Supplier<SortedMap<Asset, Long>> balancesNow) {
    this.postings = postings;
    this.lost = lost;
    this.tape = postings.tape();
    this.top = top;
    this.firstStretch = firstStretch;
    this.lastStretch = stretchAt(tape.end());
    this.trails = trails;
    this.balancesNow = balancesNow;
  }

  public long keptFromMillis() {
    return postings.keptFromMillis();
  }

  /**
   * Whether a rebuild may have dated a settlement on the wrong side of the period's start or end.
   */
  public boolean isInDoubt(StatementQuery period) {
    return lost.surround(period.fromMillis()) || lost.surround(period.toMillis());
  }

  /** The query must be for this account, and its period must be kept. */
  public StatementReader statement(StatementQuery query) {
    Checkpoint before = postings.checkpointFor(query.fromMillis());
    int lowest = Math.max(firstStretch, stretchAt(before.address()) + 1);
    int opening = firstFrom(lowest, stretch -> stretch.timeMillis() >= query.fromMillis()) - 1;
    int past = firstFrom(lowest, stretch -> stretch.timeMillis() >= query.toMillis());
    Checkpoint after =
        postings.checkpoints().stream()
            .filter(one -> stretchAt(one.address()) >= past)
            .findFirst()
            .orElse(null);
    // The whole ledger has no trail, and going back reads everything twice.
    boolean isNowNearer = top != null || 2 * (lastStretch - opening) < opening - lowest;
    return after == null && opening >= lowest && isNowNearer
        ? backFromNow(query, opening)
        : onFrom(before, query, stretchesBackFrom(after, lowest, _ -> {}));
  }

  /** The opening balances are the present ones, less all that has moved since. */
  private StatementReader backFromNow(StatementQuery query, int opening) {
    SortedMap<Asset, Long> balances = balancesNow.get();
    IntUnaryOperator wanted =
        stretchesBackFrom(null, opening, posting -> undo(posting, query, balances));
    if (top == null) {
      forEachPosting(linesFrom(opening, _ -> {}), posting -> undo(posting, query, balances));
    }
    balances.keySet().removeIf(asset -> query.asset() != null && !asset.hasCodeOf(query.asset()));
    return new StatementReader(query, balances, linesFrom(opening, _ -> {}).skipping(wanted));
  }

  private static void undo(
      JournalLine.Posting posting, StatementQuery query, SortedMap<Asset, Long> balances) {
    if (posting.timeMillis() >= query.fromMillis()) {
      balances.merge(posting.asset(), -posting.amount(), Long::sum);
    }
  }

  private StatementReader onFrom(
      Checkpoint checkpoint, StatementQuery query, IntUnaryOperator wanted) {
    return StatementReader.from(checkpoint, linesIn(checkpoint, _ -> {}), query, wanted);
  }

  /**
   * Walks the trails back from a checkpoint, or with null from the present, and shows each posting
   * on the way. The result gives the first stretch on them at or after any other.
   */
  private IntUnaryOperator stretchesBackFrom(
      @Nullable Checkpoint checkpoint, int lowest, Consumer<JournalLine.Posting> seen) {
    if (top == null) {
      return IntUnaryOperator.identity();
    }
    BitSet found = new BitSet();
    IntConsumer links =
        stretch -> {
          if (stretch >= lowest) {
            found.set(stretch - lowest);
          }
        };
    if (checkpoint == null) {
      trails.ends(top, Trails.Kind.POSTINGS).forEach(links);
    } else {
      JournalLines lines = linesIn(checkpoint, links);
      while (!StatementReader.endsCarrying(lines.next(), top)) {
        // Reading gives the links.
      }
    }
    for (int at = found.length() - 1; at >= 0; at = found.previousSetBit(at - 1)) {
      int only = lowest + at;
      forEachPosting(linesFrom(only, links).skipping(next -> next == only ? only : -1), seen);
    }
    return stretch -> {
      int at = found.nextSetBit(stretch - lowest);
      return at < 0 ? -1 : lowest + at;
    };
  }

  private static void forEachPosting(JournalLines lines, Consumer<JournalLine.Posting> action) {
    lines.forEachRemaining(line -> {
      if (line instanceof JournalLine.Posting posting) {
        action.accept(posting);
      }
    });
  }

  /** From shortly before the place where a checkpoint comes to these accounts. */
  private JournalLines linesIn(Checkpoint checkpoint, IntConsumer links) {
    int lowest = Math.max(firstStretch, stretchAt(checkpoint.address()) + 1);
    int reached =
        firstFrom(
            lowest,
            stretch ->
                top == null
                    || stretch.checkpoint() != checkpoint.address()
                    || (stretch.carried() != null && stretch.carried().compareTo(top) >= 0));
    return reached > lowest
        ? linesFrom(reached - 1, links)
        : new JournalLines(tape, checkpoint.address(), new LineReader(top, links));
  }

  private JournalLines linesFrom(int stretch, IntConsumer links) {
    return new JournalLines(tape, Stretch.addressOf(stretch, tape), new LineReader(top, links));
  }

  /**
   * The first stretch that passes a test which all later ones pass too. It may be still to come.
   */
  private int firstFrom(int lowest, Predicate<Stretch> test) {
    int low = lowest;
    for (int high = lastStretch + 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(Stretch.find(middle, tape))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int stretchAt(long address) {
    return Stretch.at(address, tape.pageBytes());
  }
}
