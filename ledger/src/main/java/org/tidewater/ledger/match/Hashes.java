package org.tidewater.ledger.match;

import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;

/** A set of hashes, with no object for any of them. */
final class Hashes {
  private static final class Member extends Row {
    static final RowLayout LAYOUT = new RowLayout();
    static final RowLayout.Wide HASH = LAYOUT.wide();

    static final int WIDTH = LAYOUT.words();

    Member(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    HashLock hash() {
      return getHash(HASH);
    }

    void setHash(HashLock hash) {
      set(HASH, hash);
    }
  }

  private Rows<Void> rows = new Rows<>(Member.WIDTH);
  private Index index = new Index();
  private final Salt salt;

  Hashes(Salt salt) {
    this.salt = salt;
  }

  void clear() {
    rows = new Rows<>(Member.WIDTH);
    index = new Index();
  }

  int size() {
    return rows.size();
  }

  boolean contains(HashLock hash) {
    return rows.size() > 0 && slotOf(hash, digestOf(hash)) != Rows.NONE;
  }

  long digestOf(HashLock hash) {
    return salt.of(hash, 0);
  }

  /** Only starts the loads of these members' places in the index. */
  long touchKeys(Digests members) {
    long sum = 0;
    for (int i = 0; i < members.size(); i++) {
      sum += index.touch(members.get(i));
    }
    return sum;
  }

  /** The same for their rows, and forgets them. */
  long touchRows(Digests members) {
    long sum = 0;
    for (int i = 0; i < members.size(); i++) {
      int slot = index.guess(members.get(i));
      sum += slot == Rows.NONE ? 0 : rows.touch(slot);
    }
    members.clear();
    return sum;
  }

  /** Whether it is new. */
  boolean add(HashLock hash) {
    long digest = digestOf(hash);
    if (slotOf(hash, digest) != Rows.NONE) {
      return false;
    }
    int slot = rows.add();
    new Member(rows, slot).setHash(hash);
    index.add(digest, slot);
    return true;
  }

  void remove(HashLock hash) {
    long digest = digestOf(hash);
    int slot = slotOf(hash, digest);
    if (slot != Rows.NONE) {
      index.remove(digest, slot);
      rows.remove(slot);
    }
  }

  private int slotOf(HashLock hash, long digest) {
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      if (new Member(rows, index.slot(at)).hash().equals(hash)) {
        return index.slot(at);
      }
    }
    return Rows.NONE;
  }

  Frozen freeze() {
    Rows<Void> frozen = rows.freeze();
    return out ->
        out.writeList(
            frozen.slots().mapToObj(slot -> new Member(frozen, slot).hash()).sorted().toList(),
            HashLock::write);
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      add(HashLock.read(in));
    }
  }
}
