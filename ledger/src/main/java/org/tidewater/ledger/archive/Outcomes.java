package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.context.RetentionClock;
import org.tidewater.ledger.index.PageIndex;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One tape of outcomes, with its index. Every hit in the index is confirmed on the tape. */
final class Outcomes {
  private static final int BRIEF_BLOCKS = 64;

  private record Place(long digest, long page) {}

  /** The blocks last found, since each lies on many pages and requests for one come in runs. */
  private final SequencedMap<Place, StoredOutcome> briefBlocks = new LinkedHashMap<>();

  private final Tape tape;
  private final ToLongFunction<ByteWriter> append;
  private final PageIndex index;
  private final RetentionClock clock;
  private final ByteWriter scratch;
  private final ExpirySpans spans = new ExpirySpans();

  Outcomes(
      Tape tape,
      ToLongFunction<ByteWriter> append,
      PageIndex index,
      RetentionClock clock,
      ByteWriter scratch) {
    this.tape = tape;
    this.append = append;
    this.index = index;
    this.clock = clock;
    this.scratch = scratch;
  }

  /** Returns the page on which it starts. It is forgotten by the retention clock. */
  long add(int client, long event, Ending ending, long nowMillis, long forgetAfterMillis) {
    scratch.clear();
    StoredOutcome.write(client, event, ending, nowMillis, scratch);
    long page = append.applyAsLong(scratch);
    spans.add(tape.end(), ending.weight(), clock.millis(), forgetAfterMillis);
    return page;
  }

  /**
   * An outcome that was indexed under this digest, and is confirmed. The filter only saves
   * decoding.
   */
  @Nullable StoredOutcome find(
      long digest,
      StoredOutcome.Filter filter,
      Abridgement abridgement,
      Predicate<StoredOutcome> confirmed) {
    return index.find(
        digest, page -> findOn(new Place(digest, page), filter, abridgement, confirmed));
  }

  private @Nullable StoredOutcome findOn(
      Place place,
      StoredOutcome.Filter filter,
      Abridgement abridgement,
      Predicate<StoredOutcome> confirmed) {
    boolean brief = abridgement.equals(Abridgement.BRIEF);
    StoredOutcome found = brief ? briefBlocks.get(place) : null;
    if (found != null && confirmed.test(found)) {
      return found;
    }
    found =
        onPage(place.page(), filter, abridgement).stream()
            .filter(confirmed)
            .findFirst()
            .orElse(null);
    if (brief && found != null && found.instruction().order().weight() > 1) {
      briefBlocks.put(place, found);
      if (briefBlocks.size() > BRIEF_BLOCKS) {
        briefBlocks.pollFirstEntry();
      }
    }
    return found;
  }

  /** A client's events from this one to the end of its page; none unless it is on this page. */
  List<StoredOutcome> eventsOnPage(long page, int client, long first) {
    List<StoredOutcome> run =
        onPage(page, (its, event, _) -> its == client && event >= first, Abridgement.NONE);
    return run.isEmpty() || run.getFirst().instruction().event() == first ? run : List.of();
  }

  List<StoredOutcome> onPage(long page, StoredOutcome.Filter filter, Abridgement abridgement) {
    List<StoredOutcome> wanted = new ArrayList<>();
    for (TapeReader records = tape.readPage(page); records.hasNext(); ) {
      StoredOutcome outcome = StoredOutcome.read(records.next(), filter, abridgement);
      if (outcome != null) {
        wanted.add(outcome);
      }
    }
    return wanted;
  }

  /** Forgets what has been kept long enough, and returns the weight of what remains. */
  long trim() {
    long end = spans.expire(clock.surelyPassedMillis());
    if (end > 0) {
      // Reads fill it at one replica only, so it must hold nothing that the tape lacks.
      briefBlocks.clear();
      tape.forgetBefore(end);
      index.forgetBefore(tape.extent().first());
    }
    return spans.weight();
  }

  long weight() {
    return spans.weight();
  }

  /** Whether more time must pass before all can be forgotten. */
  boolean isAging() {
    return spans.weight() > 0 && spans.latestMillis() >= clock.surelyPassedMillis();
  }

  /** What {@link #trim} would return. */
  long keptWeight() {
    return spans.weightAt(clock.surelyPassedMillis());
  }

  long touch(int bytes) {
    return tape.touch(bytes);
  }

  PageIndex index() {
    return index;
  }

  FrozenTape freeze() {
    return tape.freeze();
  }

  Extent extent() {
    return tape.extent();
  }

  void write(ByteWriter out) {
    tape.write(out);
    spans.write(out);
  }

  void restore(ByteReader in) {
    tape.restore(in);
    spans.restore(in);
  }

  /** Reads all that is kept, in order, and gives each with the page on which it starts. */
  void forEach(ObjLongConsumer<StoredOutcome> action) {
    for (TapeReader records = tape.readAll(); records.hasNext(); ) {
      long page = records.nextPage();
      action.accept(
          requireNonNull(StoredOutcome.read(records.next(), (_, _, _) -> true, Abridgement.BRIEF)),
          page);
    }
  }
}
