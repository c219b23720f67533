package org.tidewater.ledger.mail;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;

/** The open boxes by address. Each tenant's are also a list, from its newest to its oldest. */
final class Boxes {
  private static final RowLayout LAYOUT = new RowLayout();
  private static final Field ADDRESS = LAYOUT.word();
  private static final Field OLDER = LAYOUT.bits(32);
  private static final Field NEWER = LAYOUT.bits(32);
  private static final Field TENANT = LAYOUT.bits(32);
  private static final Field LABEL = LAYOUT.bits(32);

  private static final int WIDTH = LAYOUT.words();

  static final class Box extends Row {
    private Box(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    Address address() {
      return new Address(get(ADDRESS));
    }

    int tenant() {
      return (int) get(TENANT);
    }

    int label() {
      return (int) get(LABEL);
    }

    void setLabel(int label) {
      set(LABEL, label);
    }

    private void fill(Address address, Tenant tenant) {
      set(ADDRESS, address.bits());
      set(TENANT, tenant.number());
      set(OLDER, tenant.newest);
      set(NEWER, Rows.NONE);
    }

    private int next(Field way) {
      return (int) get(way);
    }

    private void setNext(Field way, int slot) {
      set(way, slot);
    }
  }

  private final Rows<Void> rows = new Rows<>(WIDTH);
  private final Index index = new Index();
  private final Salt salt;

  Boxes(Salt salt) {
    this.salt = salt;
  }

  int size() {
    return rows.size();
  }

  @Nullable Box find(Address address) {
    long digest = digestOf(address);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      Box box = new Box(rows, index.slot(at));
      if (box.address().equals(address)) {
        return box;
      }
    }
    return null;
  }

  long digestOf(Address address) {
    return salt.of(address.bits(), 0);
  }

  /** Their keys, then their rows, and then those beside them in their lists. */
  long touchAll(Digests wanted) {
    long sum = 0;
    for (int i = 0; i < wanted.size(); i++) {
      sum += index.touch(wanted.get(i));
    }
    for (int i = 0; i < wanted.size(); i++) {
      sum += touch(index.guess(wanted.get(i)));
    }
    for (int i = 0; i < wanted.size(); i++) {
      int slot = index.guess(wanted.get(i));
      if (slot != Rows.NONE) {
        Box box = new Box(rows, slot);
        sum += touch(box.next(OLDER)) + touch(box.next(NEWER));
      }
    }
    return sum;
  }

  private long touch(int slot) {
    return slot == Rows.NONE ? 0 : rows.touch(slot);
  }

  Box newestOf(Tenant tenant) {
    return new Box(rows, tenant.newest);
  }

  /** The address must have no box. */
  void add(Address address, Tenant tenant, int label) {
    Box box = new Box(rows, rows.add());
    box.fill(address, tenant);
    box.setLabel(label);
    index.add(digestOf(address), box.slot());
    point(tenant.newest, NEWER, box.slot());
    tenant.newest = box.slot();
    tenant.boxes++;
  }

  void remove(Box box, Tenant tenant) {
    point(box.next(OLDER), NEWER, box.next(NEWER));
    point(box.next(NEWER), OLDER, box.next(OLDER));
    if (tenant.newest == box.slot()) {
      tenant.newest = box.next(OLDER);
    }
    tenant.boxes--;
    index.remove(digestOf(box.address()), box.slot());
    rows.remove(box.slot());
  }

  private void point(int from, Field way, int to) {
    if (from != Rows.NONE) {
      new Box(rows, from).setNext(way, to);
    }
  }

  Frozen freeze(List<Tenant> tenants) {
    Rows<Void> frozen = rows.freeze();
    int[] newest = tenants.stream().mapToInt(tenant -> tenant.newest).toArray();
    int[] counts = tenants.stream().mapToInt(tenant -> tenant.boxes).toArray();
    return out -> {
      for (int i = 0; i < newest.length; i++) {
        out.writeInt(counts[i]);
        for (int slot = newest[i]; slot != Rows.NONE; ) {
          Box box = new Box(frozen, slot);
          out.writeLong(box.address().bits()).writeVarint(box.label());
          slot = box.next(OLDER);
        }
      }
    };
  }

  void restore(ByteReader in, List<Tenant> tenants) {
    for (Tenant tenant : tenants) {
      long[] addresses = new long[in.readCount()];
      int[] labels = new int[addresses.length];
      for (int i = addresses.length - 1; i >= 0; i--) {
        addresses[i] = in.readLong();
        labels[i] = (int) in.readVarint();
      }
      for (int i = 0; i < addresses.length; i++) {
        add(new Address(addresses[i]), tenant, labels[i]);
      }
    }
  }
}
