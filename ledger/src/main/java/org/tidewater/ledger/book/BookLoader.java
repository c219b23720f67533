package org.tidewater.ledger.book;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Reads what {@link BookCodec} wrote, and gives every account in order. A new book already has its
 * children's omnibus accounts, and those keep their numbers.
 */
final class BookLoader implements PrimitiveIterator.OfInt {
  /** So many names are indexed together, so that their cache misses overlap. */
  private static final int BATCH = 64;

  private final ByteReader in;
  private final Accounts accounts;
  private final Totals totals;
  private final List<Asset> assets = new ArrayList<>();
  private final int[] known;
  private final long[] digests = new long[BATCH];
  private int knownGiven;
  private int unindexed;
  private int left;
  private byte[] name = {};

  /** Of the stored account that comes next. */
  private @Nullable AccountPath path;

  /** Kept only so that the loads that feed it are not optimised away. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  BookLoader(ByteReader in, Accounts accounts, Totals totals) {
    this.in = in;
    this.accounts = accounts;
    this.totals = totals;
    known = accounts.order.accountsWithin(null).toArray();
    left = in.readCount();
    readPath();
  }

  @Override
  public boolean hasNext() {
    return path != null || knownGiven < known.length;
  }

  @Override
  public int nextInt() {
    int rank =
        path == null
            ? -1
            : knownGiven == known.length ? 1 : accounts.names.compare(known[knownGiven], path);
    if (path == null || rank < 0) {
      return known[knownGiven++];
    }
    int account = rank == 0 ? known[knownGiven++] : accounts.add(path);
    if (rank > 0) {
      digests[unindexed++] = accounts.names.digestOf(path);
    }
    readHoldings(account);
    readPath();
    if (unindexed == BATCH || path == null) {
      index();
    }
    return account;
  }

  private void readPath() {
    if (left-- == 0) {
      path = null;
      return;
    }
    int shared = (int) Compact.readNumber(in);
    int length = shared + (int) Compact.readNumber(in);
    name = length > name.length ? Arrays.copyOf(name, length) : name;
    for (int at = shared; at < length; at++) {
      name[at] = (byte) in.readByte();
    }
    AccountPath next = new AccountPath(new String(name, 0, length, ISO_8859_1));
    if (path != null && path.compareTo(next) >= 0) {
      throw new MalformedException("the accounts are out of order");
    }
    path = next;
  }

  private void readHoldings(int account) {
    for (long held = Compact.readNumber(in); held > 0; held--) {
      long mark = Compact.readNumber(in);
      int turn = (int) (mark >>> BookCodec.FLAG_BITS);
      if (turn == 0) {
        assets.add(Asset.read(in));
      }
      Asset asset = turn == 0 ? assets.getLast() : assets.get(turn - 1);
      long key = Figure.HELD.of(asset);
      long balance = Compact.readNumber(in);
      long locked = (mark & BookCodec.HAS_LOCKED) == 0 ? 0 : Compact.readNumber(in);
      totals.changed(
          account, key, balance, locked, accounts.holdings.change(account, key, balance, locked));
      if ((mark & BookCodec.HAS_SINCE) != 0) {
        var _ =
            accounts.holdings.change(account, Figure.SINCE.of(asset), Compact.readNumber(in), 0);
      }
    }
  }

  private void index() {
    for (int i = 0; i < unindexed; i++) {
      touched += accounts.names.index.touch(digests[i]);
    }
    for (int i = 0; i < unindexed; i++) {
      accounts.names.index.add(digests[i], accounts.names.size() - unindexed + i);
    }
    unindexed = 0;
  }
}
