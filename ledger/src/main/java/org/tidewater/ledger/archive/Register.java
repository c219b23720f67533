package org.tidewater.ledger.archive;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.index.PageIndex;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a ledger never forgets, because no deadline would stop a late copy: moves, issues and
 * redemptions, and refusals.
 */
final class Register {
  /** The first byte of a booking's record. That of a refusal is its subject's kind. */
  private static final int BOOKING = 0;

  private final Tape tape;
  private final PageIndex index;
  private final Keys keys;
  private final ByteWriter scratch;

  Register(Tape tape, PageIndex index, Keys keys, ByteWriter scratch) {
    this.tape = tape;
    this.index = index;
    this.keys = keys;
    this.scratch = scratch;
  }

  void addBooking(long digest, int client, long event, Ending ending, long finishedMillis) {
    scratch.clear();
    StoredOutcome.write(client, event, ending, finishedMillis, scratch.writeByte(BOOKING));
    index.add(digest, tape.append(scratch));
  }

  @Nullable StoredOutcome findBooking(
      long digest, StoredOutcome.Filter filter, Predicate<StoredOutcome> confirmed) {
    return find(
        digest,
        record -> {
          StoredOutcome booking =
              record.readByte() == BOOKING
                  ? StoredOutcome.read(record, filter, Abridgement.NONE)
                  : null;
          return booking != null && confirmed.test(booking) ? booking : null;
        });
  }

  /** Each has a key of its own, since many equal keys would crowd one page of the index. */
  void add(Subject subject, StoredRefusal refusal) {
    scratch.clear();
    subject.write(scratch);
    refusal.write(scratch.writeVarint(refusal.count()));
    index.add(keys.of(subject, refusal.count()), tape.append(scratch));
  }

  void addNote(Subject subject, Consumer<ByteWriter> note) {
    scratch.clear();
    subject.write(scratch);
    note.accept(scratch);
    index.add(keys.of(subject, 0), tape.append(scratch));
  }

  <T> @Nullable T noteOn(Subject subject, Function<ByteReader, T> reader) {
    long digest = keys.of(subject, 0);
    return !index.mayHold(digest)
        ? null
        : this.<T>find(digest, record -> subject.begins(record) ? reader.apply(record) : null);
  }

  /** Takes ever longer strides until it has passed the latest, and then ever shorter. */
  @Nullable StoredRefusal latestRefusal(Subject subject) {
    StoredRefusal latest = refusal(subject, 0);
    boolean passed = false;
    for (long stride = 1; latest != null && stride > 0; stride = passed ? stride / 2 : stride * 2) {
      StoredRefusal later = refusal(subject, latest.count() + stride);
      passed |= later == null;
      latest = later == null ? latest : later;
    }
    return latest;
  }

  private @Nullable StoredRefusal refusal(Subject subject, long count) {
    long digest = keys.of(subject, count);
    return !index.mayHold(digest)
        ? null
        : find(
            digest,
            record ->
                subject.begins(record) && record.readVarint() == count
                    ? StoredRefusal.read(count, record)
                    : null);
  }

  private <T> @Nullable T find(long digest, Function<ByteReader, @Nullable T> reader) {
    return index.<T>find(
        digest,
        page -> {
          T found = null;
          for (TapeReader records = tape.readPage(page); found == null && records.hasNext(); ) {
            found = reader.apply(records.next());
          }
          return found;
        });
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
  }

  void restore(ByteReader in) {
    tape.restore(in);
  }
}
