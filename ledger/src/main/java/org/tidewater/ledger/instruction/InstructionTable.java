package org.tidewater.ledger.instruction;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.HashLock;

/** The parties' rows. One is found by reference and by hash until it finishes. */
public final class InstructionTable {
  private final Rows<Details> rows = new Rows<>(InstructionRow.WIDTH, InstructionRow.SIDE_WIDTH);
  private final Index byNumber = new Index();
  private final Index byReference = new Index();
  private final Index byHash = new Index();
  private final Salt salt;
  private final CheckedNumber lastNumber = new CheckedNumber();

  public InstructionTable(Salt salt) {
    this.salt = salt;
  }

  public Rows<Details> rows() {
    return rows;
  }

  public InstructionRow at(int slot) {
    return new InstructionRow(rows, slot);
  }

  public long nextNumber() {
    return lastNumber.add(1);
  }

  public long lastNumber() {
    return lastNumber.get();
  }

  public void restoreLastNumber(long number) {
    lastNumber.set(number);
  }

  public InstructionRow blank() {
    return at(rows.add());
  }

  public void index(InstructionRow row, Reference reference) {

    if (!row.isFinished()) {
      row.setReferenceDigest(digestOf(row.client(), reference));
      byReference.add(row.referenceDigest(), row.slot());
      byHash.add(digestOf(row.hash()), row.slot());
    }
  }

  /** Gives a party's number to somewhere that it may wait, and lets it be found by that. */
  public long enrol(InstructionRow row) {
    if (!row.mayBeWaiting()) {
      row.markMayBeWaiting();
      byNumber.add(digestOf(row.number()), row.slot());
    }
    return row.number();
  }

  /** It must have no EXPECT or lock. */
  public void rehash(InstructionRow row, HashLock hash) {
    byHash.remove(digestOf(row.hash()), row.slot());
    row.setHash(hash);
    byHash.add(digestOf(hash), row.slot());
  }

  public void finish(InstructionRow row) {
    byReference.remove(row.referenceDigest(), row.slot());
    byHash.remove(digestOf(row.hash()), row.slot());
  }

  public void remove(InstructionRow row) {
    if (row.mayBeWaiting()) {
      byNumber.remove(digestOf(row.number()), row.slot());
    }
    rows.remove(row.slot());
  }

  public InstructionRow get(long number) {
    return requireNonNull(find(number), "no such party");
  }

  /** Among those that are enrolled. */
  public @Nullable InstructionRow find(long number) {
    long digest = digestOf(number);
    for (int place = byNumber.first(digest);
        place != Index.END;
        place = byNumber.next(digest, place)) {
      InstructionRow row = at(byNumber.slot(place));
      if (row.number() == number) {
        return row;
      }
    }
    return null;
  }

  public @Nullable InstructionRow find(ClientId client, Reference reference) {
    return find(client, reference, reference::equals);
  }

  public boolean holdsAnySpelling(ClientId client, Reference reference) {
    return find(client, reference, reference::readsAs) != null;
  }

  private @Nullable InstructionRow find(
      ClientId client, Reference reference, Predicate<Reference> wanted) {
    long digest = digestOf(client, reference);
    for (int place = byReference.first(digest);
        place != Index.END;
        place = byReference.next(digest, place)) {
      InstructionRow row = at(byReference.slot(place));
      if (row.client().equals(client) && wanted.test(row.reference())) {
        return row;
      }
    }
    return null;
  }

  /** The oldest that plays this part and passes the test. Later ones are shadowed. */
  public @Nullable InstructionRow firstPlayer(
      HashLock hash, boolean holdsSecret, Predicate<InstructionRow> wanted) {
    long digest = digestOf(hash);
    InstructionRow first = null;
    for (int place = byHash.first(digest); place != Index.END; place = byHash.next(digest, place)) {
      InstructionRow row = at(byHash.slot(place));
      if (row.plays(hash, holdsSecret)
          && wanted.test(row)
          && (first == null || row.number() < first.number())) {
        first = row;
      }
    }
    return first;
  }

  /** All that have this hash in this part, the oldest first. */
  public List<InstructionRow> players(HashLock hash, boolean holdsSecret) {
    return Stream.iterate(
            firstPlayer(hash, holdsSecret, _ -> true),
            Objects::nonNull,
            last -> firstPlayer(hash, holdsSecret, row -> row.number() > last.number()))
        .toList();
  }

  public int heaviestWith(HashLock hash) {
    long digest = digestOf(hash);
    int weight = 0;
    for (int place = byHash.first(digest); place != Index.END; place = byHash.next(digest, place)) {
      InstructionRow row = at(byHash.slot(place));
      weight = row.hash().equals(hash) ? Math.max(weight, row.weight()) : weight;
    }
    return weight;
  }

  public long touch(Digests references, Digests hashes) {
    return references.touch(byReference) + hashes.touch(byHash);
  }

  private long digestOf(long number) {
    return salt.of(number, 0);
  }

  public long digestOf(HashLock hash) {
    return salt.of(hash, 0);
  }

  public long digestOf(ClientId client, Reference reference) {
    return salt.of(reference.composed(), client.value().hashCode());
  }

  /**
   * The weight of its start. Where this ledger decides, the other side follows in the same step.
   */
  public int workOf(InstructionRow row) {
    InstructionRow other =
        row.scope().stepsUp() == 0 ? firstPlayer(row.hash(), !row.holdsSecret(), _ -> true) : null;
    return Math.max(row.weight(), other == null ? 0 : other.weight());
  }

  public List<InstructionRow> oldestFirst() {
    return oldestFirst(rows, _ -> true);
  }

  public static List<InstructionRow> oldestFirst(
      Rows<Details> rows, Predicate<InstructionRow> wanted) {
    return rows.slots()
        .mapToObj(slot -> new InstructionRow(rows, slot))
        .filter(wanted)
        .sorted(Comparator.comparingLong(InstructionRow::number))
        .toList();
  }

  public static IntToLongFunction numbersIn(Rows<Details> rows) {
    return slot -> new InstructionRow(rows, slot).number();
  }
}
