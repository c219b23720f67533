package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.context.RetentionClock;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One tape of outcomes, with its index. Every hit in the index is confirmed on the tape. */
final class Outcomes {
  private static final int BRIEF_BLOCKS = 64;

  private record Place(long digest, long page) {}

  /** The blocks last found, since each lies on many pages and requests for one come in runs. */
  private final SequencedMap<Place, StoredOutcome> briefBlocks = new LinkedHashMap<>();

  /** No record is shorter, which bounds how many can start on one page. */
  private static final int LEAST_RECORD_BYTES = 14;

  private final Tape tape;
  private final Keys keys;
  private final RetentionClock clock;
  private final ByteWriter scratch;
  private final int mostPerPage;
  private final ExpirySpans spans = new ExpirySpans();
  private final PageIndex index = new PageIndex();

  /** Only a client's first event on each page is indexed, and these have theirs on the newest. */
  private final BitSet clientsOnPage = new BitSet();

  private long newestPage;

  Outcomes(
      Series series,
      Shelf shelf,
      int pageBytes,
      Keys keys,
      RetentionClock clock,
      ByteWriter scratch) {
    this.clock = clock;
    this.tape = new Tape(series, shelf, pageBytes);
    this.keys = keys;
    this.scratch = scratch;
    this.mostPerPage = pageBytes / LEAST_RECORD_BYTES;
  }

  /** Returns the page on which it starts. It is forgotten by the retention clock. */
  long add(int client, long event, Ending ending, long nowMillis, long forgetAfterMillis) {
    scratch.clear();
    StoredOutcome.write(client, event, ending, nowMillis, scratch);
    long page = tape.append(scratch);
    spans.add(tape.end(), ending.weight(), clock.millis(), forgetAfterMillis);
    indexEvent(client, event, ending.reference(), page);
    indexHash(ending.usedHash(), ending.heldSecret(), page);
    return page;
  }

  private void indexEvent(int client, long event, Reference reference, long page) {
    index.add(keys.ofReference(client, reference), page);
    if (page != newestPage) {
      newestPage = page;
      clientsOnPage.clear();
    }
    if (!clientsOnPage.get(client)) {
      clientsOnPage.set(client);
      index.add(keys.ofEvent(client, event), page);
    }
  }

  private void indexHash(@Nullable HashLock hash, boolean heldSecret, long page) {
    if (hash != null) {
      index.add(keys.ofHash(hash, heldSecret), page);
    }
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

  /** A client's events from this one to the end of its page; none if this one is not kept. */
  List<StoredOutcome> eventsFrom(int client, long first) {
    for (long event = first; event > Math.max(0, first - mostPerPage); event--) {
      List<StoredOutcome> run =
          index.find(
              keys.ofEvent(client, event),
              page -> {
                List<StoredOutcome> found = eventsOnPage(page, client, first);
                return found.isEmpty() ? null : found;
              });
      if (run != null) {
        return run;
      }
    }
    return List.of();
  }

  /** The same, if that event is on this page. */
  List<StoredOutcome> eventsOnPage(long page, int client, long first) {
    List<StoredOutcome> run =
        onPage(page, (its, event, _) -> its == client && event >= first, Abridgement.NONE);
    return run.isEmpty() || run.getFirst().instruction().event() == first ? run : List.of();
  }

  private List<StoredOutcome> onPage(
      long page, StoredOutcome.Filter filter, Abridgement abridgement) {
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

  /** Whether more time must pass before all can be forgotten. */
  boolean isAging() {
    return spans.weight() > 0 && spans.latestMillis() >= clock.surelyPassedMillis();
  }

  long weight() {
    return spans.weight();
  }

  PageIndex index() {
    return index;
  }

  Extent extent() {
    return tape.extent();
  }

  void write(ByteWriter out) {
    tape.write(out);
    spans.write(out);
  }

  /** Reads every page that is kept, which also proves them sound. */
  void restore(ByteReader in) {
    tape.restore(in);
    spans.restore(in);
    for (TapeReader records = tape.readAll(); records.hasNext(); ) {
      long page = records.nextPage();
      StoredOutcome outcome =
          requireNonNull(StoredOutcome.read(records.next(), (_, _, _) -> true, Abridgement.BRIEF));
      indexEvent(
          outcome.client(), outcome.instruction().event(), outcome.instruction().reference(), page);
      indexHash(outcome.usedHash(), outcome.heldSecret(), page);
    }
  }
}
