package org.tidewater.ledger.book;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The accounts' names, end to end in pages. Accounts are numbered as this replica learns of them,
 * and never closed, so a frozen copy shares everything and only remembers how many there were.
 */
final class AccountNames {
  static final int NONE = -1;

  private static final String NAME = "an account's name";

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // A record is the account's number, the name's length, and the name, in whole ints.
  private static final int LENGTH_AT = 4;
  private static final int NAME_AT = 8;

  /** An address is a page's number, above this many bits that count ints. */
  private static final int PLACE_BITS = 14;

  private static final int PAGE_BYTES = Integer.BYTES << PLACE_BITS;

  /** Growing one index of a million takes 40 ms, so at this size it is split among many. */
  private static final int SPLIT_AT = 1 << 14;

  private static final int SPLIT_INTO = 64;

  private final Salt salt;

  /** They lead to a record's address, so that a look-up reads nothing else. */
  private Index[] indexes = {new Index()};

  private byte[][] pages = {{}};
  private int usedBytes;

  /** For each account, its name's hash code above its record's address. */
  private long[] entries = {};

  private int size;
  private @Nullable AccountPath lastPath;
  private int lastAccount;

  AccountNames(Salt salt) {
    this.salt = salt;
  }

  int size() {
    return size;
  }

  /** The account with this name, or {@link #NONE}. */
  int find(AccountPath path) {
    // An instruction asks several times running, and mostly for one account.
    if (path.equals(lastPath)) {
      return lastAccount;
    }
    long digest = digestOf(path);
    Index index = indexOf(digest);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      int account = accountAt(index.slot(at));
      Damage.check(addressOf(account) == index.slot(at), NAME);
      if (isAt(index.slot(at), path.value())) {
        lastPath = path;
        lastAccount = account;
        return lastAccount;
      }
    }
    return NONE;
  }

  long digestOf(AccountPath path) {
    return salt.of(path.value(), 0);
  }

  int accountAt(int address) {
    return (int) INT.get(page(address), start(address));
  }

  long touchName(int account) {
    int address = (int) entries[account];
    return page(address)[start(address) + NAME_AT];
  }

  Index indexOf(long digest) {
    return indexes[(int) digest & (indexes.length - 1)];
  }

  private void index(AccountPath path, int address) {
    long digest = digestOf(path);
    indexOf(digest).add(digest, address);
  }

  private void split() {
    indexes = new Index[SPLIT_INTO];
    Arrays.setAll(indexes, _ -> new Index());
    for (int account = 0; account < size; account++) {
      index(path(account), (int) entries[account]);
    }
  }

  int add(AccountPath path) {
    byte[] name = path.value().getBytes(ISO_8859_1);
    int address = reserve(NAME_AT + Math.ceilDiv(name.length, Integer.BYTES) * Integer.BYTES);
    INT.set(page(address), start(address), size);
    INT.set(page(address), start(address) + LENGTH_AT, name.length);
    System.arraycopy(name, 0, page(address), start(address) + NAME_AT, name.length);
    if (size == SPLIT_AT) {
      split();
    }
    index(path, address);
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, size + size / 2 + 4);
    }
    entries[size] = (long) path.value().hashCode() << Integer.SIZE | address;
    return size++;
  }

  /** The first page grows as needed, since most ledgers are small. */
  private int reserve(int bytes) {
    if (usedBytes + bytes > PAGE_BYTES) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new byte[PAGE_BYTES];
      usedBytes = 0;
    } else if (usedBytes + bytes > pages[pages.length - 1].length) {
      pages = new byte[][] {Arrays.copyOf(pages[0], Math.min(PAGE_BYTES, 2 * (usedBytes + bytes)))};
    }
    int address = Math.multiplyExact(pages.length - 1, 1 << PLACE_BITS) + usedBytes / Integer.BYTES;
    usedBytes += bytes;
    return address;
  }

  AccountPath path(int account) {
    return new AccountPath(new String(bytes(account), ISO_8859_1));
  }

  byte[] bytes(int account) {
    int address = addressOf(account);
    int from = start(address) + NAME_AT;
    return Arrays.copyOfRange(page(address), from, from + length(address));
  }

  void write(int account, ByteWriter out) {
    int address = addressOf(account);
    Compact.writeNumber(length(address), out);
    out.writeRaw(page(address), start(address) + NAME_AT, length(address));
  }

  /** The hash code serves as the record's checksum. */
  private int addressOf(int account) {
    int address = (int) entries[account];
    byte[] page = page(address);
    int hash = 0;
    for (int at = start(address) + NAME_AT, end = at + length(address); at < end; at++) {
      hash = 31 * hash + Byte.toUnsignedInt(page[at]);
    }
    Damage.check(hash == hash(account) && accountAt(address) == account, NAME);
    return address;
  }

  int hash(int account) {
    return (int) (entries[account] >> Integer.SIZE);
  }

  boolean is(int account, AccountPath path) {
    return isAt(addressOf(account), path.value());
  }

  private boolean isAt(int address, String name) {
    return length(address) == name.length() && compareAt(address, name) == 0;
  }

  /** Whether the account comes before the path, is at or under it (0), or comes after all that. */
  int compare(int account, AccountPath path) {
    return compareAt(addressOf(account), path.value());
  }

  private int compareAt(int address, String path) {
    byte[] page = page(address);
    int from = start(address) + NAME_AT;
    int length = length(address);
    int shared = Math.min(length, path.length());
    for (int i = 0; i < shared; i++) {
      if (page[from + i] != path.charAt(i)) {
        return rank(page[from + i]) - rank(path.charAt(i));
      }
    }
    return length > shared ? rank(page[from + shared]) : length - path.length();
  }

  /** As in {@link AccountPath#compareTo}. */
  private static int rank(int character) {
    return character == '/' ? 0 : character;
  }

  private byte[] page(int address) {
    return pages[address >>> PLACE_BITS];
  }

  private static int start(int address) {
    return (address & ((1 << PLACE_BITS) - 1)) * Integer.BYTES;
  }

  private int length(int address) {
    return (int) INT.get(page(address), start(address) + LENGTH_AT);
  }

  /** The names as they are now, for any thread. It has no index, so it cannot {@link #find}. */
  AccountNames freeze() {
    AccountNames frozen = new AccountNames(salt);
    frozen.pages = pages;
    frozen.entries = entries;
    frozen.size = size;
    return frozen;
  }
}
