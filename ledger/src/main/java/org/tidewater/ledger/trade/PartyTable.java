package org.tidewater.ledger.trade;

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
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.HashLock;

/** The parties' rows. One is found by reference and by hash until it finishes. */
final class PartyTable {
  private final Rows<PartyDetails> rows = new Rows<>(PartyRow.WIDTH);
  private final Index byNumber = new Index();
  private final Index byReference = new Index();
  private final Index byHash = new Index();
  private final Salt salt;

  PartyTable(Salt salt) {
    this.salt = salt;
  }

  Rows<PartyDetails> rows() {
    return rows;
  }

  PartyRow at(int slot) {
    return new PartyRow(rows, slot);
  }

  PartyRow blank() {
    return at(rows.add());
  }

  void index(PartyRow row, Reference reference) {

    if (!row.isFinished()) {
      row.setReferenceDigest(digestOf(row.client(), reference));
      byReference.add(row.referenceDigest(), row.slot());
      byHash.add(digestOf(row.hash()), row.slot());
    }
  }

  /** Gives a party's number to somewhere that it may wait, and lets it be found by that. */
  long enrol(PartyRow row) {
    if (!row.mayBeWaiting()) {
      row.markMayBeWaiting();
      byNumber.add(digestOf(row.number()), row.slot());
    }
    return row.number();
  }

  /** It must have no EXPECT or lock. */
  void rehash(PartyRow row, HashLock hash) {
    byHash.remove(digestOf(row.hash()), row.slot());
    row.setHash(hash);
    byHash.add(digestOf(hash), row.slot());
  }

  void finish(PartyRow row) {
    byReference.remove(row.referenceDigest(), row.slot());
    byHash.remove(digestOf(row.hash()), row.slot());
  }

  void remove(PartyRow row) {
    if (row.mayBeWaiting()) {
      byNumber.remove(digestOf(row.number()), row.slot());
    }
    rows.remove(row.slot());
  }

  PartyRow get(long number) {
    return requireNonNull(find(number), "no such party");
  }

  /** Among those that are enrolled. */
  @Nullable PartyRow find(long number) {
    long digest = digestOf(number);
    for (int place = byNumber.first(digest);
        place != Index.END;
        place = byNumber.next(digest, place)) {
      PartyRow row = at(byNumber.slot(place));
      if (row.number() == number) {
        return row;
      }
    }
    return null;
  }

  @Nullable PartyRow find(ClientId client, Reference reference) {
    return find(client, reference, reference::equals);
  }

  boolean holdsAnySpelling(ClientId client, Reference reference) {
    return find(client, reference, reference::readsAs) != null;
  }

  private @Nullable PartyRow find(
      ClientId client, Reference reference, Predicate<Reference> wanted) {
    long digest = digestOf(client, reference);
    for (int place = byReference.first(digest);
        place != Index.END;
        place = byReference.next(digest, place)) {
      PartyRow row = at(byReference.slot(place));
      if (row.client().equals(client) && wanted.test(row.reference())) {
        return row;
      }
    }
    return null;
  }

  /** The oldest that plays this part and passes the test. Later ones are shadowed. */
  @Nullable PartyRow firstPlayer(HashLock hash, boolean holdsSecret, Predicate<PartyRow> wanted) {
    long digest = digestOf(hash);
    PartyRow first = null;
    for (int place = byHash.first(digest); place != Index.END; place = byHash.next(digest, place)) {
      PartyRow row = at(byHash.slot(place));
      if (row.plays(hash, holdsSecret)
          && wanted.test(row)
          && (first == null || row.number() < first.number())) {
        first = row;
      }
    }
    return first;
  }

  /** All that have this hash in this part, the oldest first. */
  List<PartyRow> players(HashLock hash, boolean holdsSecret) {
    return Stream.iterate(
            firstPlayer(hash, holdsSecret, _ -> true),
            Objects::nonNull,
            last -> firstPlayer(hash, holdsSecret, row -> row.number() > last.number()))
        .toList();
  }

  int heaviestWith(HashLock hash) {
    long digest = digestOf(hash);
    int weight = 0;
    for (int place = byHash.first(digest); place != Index.END; place = byHash.next(digest, place)) {
      PartyRow row = at(byHash.slot(place));
      weight = row.hash().equals(hash) ? Math.max(weight, row.weight()) : weight;
    }
    return weight;
  }

  long touch(Digests references, Digests hashes) {
    return references.touch(byReference) + hashes.touch(byHash);
  }

  private long digestOf(long number) {
    return salt.of(number, 0);
  }

  long digestOf(HashLock hash) {
    return salt.of(hash, 0);
  }

  long digestOf(ClientId client, Reference reference) {
    return salt.of(reference.composed(), client.value().hashCode());
  }

  /**
   * The weight of its start. Where this ledger decides, the other side follows in the same step.
   */
  int workOf(PartyRow row) {
    PartyRow other =
        row.scope().stepsUp() == 0 ? firstPlayer(row.hash(), !row.holdsSecret(), _ -> true) : null;
    return Math.max(row.weight(), other == null ? 0 : other.weight());
  }

  static List<PartyRow> oldestFirst(Rows<PartyDetails> rows, Predicate<PartyRow> wanted) {
    return rows.slots()
        .mapToObj(slot -> new PartyRow(rows, slot))
        .filter(wanted)
        .sorted(Comparator.comparingLong(PartyRow::number))
        .toList();
  }

  static IntToLongFunction numbersIn(Rows<PartyDetails> rows) {
    return slot -> new PartyRow(rows, slot).number();
  }
}
