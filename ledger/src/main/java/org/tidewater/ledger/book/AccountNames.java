package org.tidewater.ledger.book;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Damage;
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

  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** A record is the name's length and the name, in whole ints. */
  private static final int NAME_AT = Character.BYTES;

  /** An address is a page's number, above this many bits that count ints. */
  private static final int PLACE_BITS = 14;

  private static final int PAGE_BYTES = Integer.BYTES << PLACE_BITS;

  private static final int MOST_PAGES = 1 << (Integer.SIZE - PLACE_BITS);

  private final Salt salt;
  private final AccountRows rows;
  final NameIndex index = new NameIndex();
  private byte[][] pages = {{}};
  private int usedBytes;

  // A request asks several times running, for one account or for two.
  private String lastName = "";
  private int lastAccount;
  private String earlierName = "";
  private int earlierAccount;

  AccountNames(Salt salt, AccountRows rows) {
    this.salt = salt;
    this.rows = rows;
  }

  int size() {
    return rows.size();
  }

  /** The account with this name, or {@link #NONE}. */
  int find(AccountPath path) {
    if (path.value().equals(lastName)) {
      return lastAccount;
    } else if (path.value().equals(earlierName)) {
      return earlierAccount;
    }
    int account = index.find(digestOf(path), other -> is(other, path));
    if (account != NONE) {
      earlierName = lastName;
      earlierAccount = lastAccount;
      lastName = path.value();
      lastAccount = account;
    }
    return account;
  }

  long digestOf(AccountPath path) {
    return salt.of(path.value(), 0);
  }

  long touchName(int account) {
    int address = (int) rows.get(account, AccountRows.NAME);
    return page(address)[start(address) + NAME_AT];
  }

  /** Gives it a row. It cannot be found until it is in the {@link #index}. */
  int add(AccountPath path) {
    byte[] name = path.value().getBytes(ISO_8859_1);
    int address = reserve(Math.ceilDiv(NAME_AT + name.length, Integer.BYTES) * Integer.BYTES);
    LENGTH.set(page(address), start(address), (char) name.length);
    System.arraycopy(name, 0, page(address), start(address) + NAME_AT, name.length);
    int account = rows.add();
    rows.set(
        account,
        AccountRows.NAME,
        (long) path.value().hashCode() << Integer.SIZE | Integer.toUnsignedLong(address));
    return account;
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
    int address =
        Objects.checkIndex(pages.length - 1, MOST_PAGES) << PLACE_BITS | usedBytes / Integer.BYTES;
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
    long word = rows.get(account, AccountRows.NAME);
    write(pageOf(word), word, out);
  }

  /** {@code word} is an account's {@link AccountRows#NAME}, as in the next three. */
  static void write(byte[] page, long word, ByteWriter out) {
    int address = verified(page, word);
    Compact.writeNumber(length(page, address), out);
    out.writeRaw(page, start(address) + NAME_AT, length(page, address));
  }

  byte[] pageOf(long word) {
    return page((int) word);
  }

  static int hashIn(long word) {
    return (int) (word >> Integer.SIZE);
  }

  private int addressOf(int account) {
    long word = rows.get(account, AccountRows.NAME);
    return verified(pageOf(word), word);
  }

  /** The record's address. The hash code serves as its checksum. */
  private static int verified(byte[] page, long word) {
    int address = (int) word;
    int at = start(address) + NAME_AT;
    int end = at + length(page, address);
    int hash = 0;
    // Four at a time, so that each waits for a quarter of a multiplication.
    for (; at + 3 < end; at += 4) {
      hash =
          31 * 31 * 31 * 31 * hash
              + (31 * (31 * (31 * page[at] + page[at + 1]) + page[at + 2]) + page[at + 3]);
    }
    for (; at < end; at++) {
      hash = 31 * hash + page[at];
    }
    Damage.check(hash == hashIn(word), NAME);
    return address;
  }

  int hash(int account) {
    return hashIn(rows.get(account, AccountRows.NAME));
  }

  /** A record that spells the very name needs no check for damage. */
  boolean is(int account, AccountPath path) {
    boolean isSame = isAt((int) rows.get(account, AccountRows.NAME), path.value());
    if (!isSame) {
      var _ = addressOf(account);
    }
    return isSame;
  }

  /** Whether the path lies under this account. */
  boolean isAbove(int account, AccountPath path) {
    int address = addressOf(account);
    String name = path.value();
    int length = length(address);
    return length < name.length()
        && name.charAt(length) == '/'
        && isAt(address, name.substring(0, length));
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
    return length(page(address), address);
  }

  private static int length(byte[] page, int address) {
    return (char) LENGTH.get(page, start(address));
  }

  /** The names as they are now, for any thread. It has no index, so it cannot {@link #find}. */
  AccountNames freeze(AccountRows frozenRows) {
    AccountNames frozen = new AccountNames(salt, frozenRows);
    frozen.pages = pages;
    return frozen;
  }
}
