package org.tidewater.ledger.book;

import java.util.Arrays;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The book in a snapshot: each account in order of path, with its holdings in order of asset. A
 * name is written as it differs from the one before. An asset is spelt out once, and is then known
 * by its turn. What is due is left out, since it follows from the open instructions.
 */
final class BookCodec {
  // Flags below an asset's turn.
  static final int HAS_LOCKED = 1;
  static final int HAS_SINCE = 2;
  static final int FLAG_BITS = 2;

  private final Figures figures;
  private final ByteWriter out;
  private byte[] lastName = {};

  /** The turn of each asset so far, from 1, as if it were a balance. */
  private long[] turns = Figures.NONE;

  private BookCodec(Figures figures, ByteWriter out) {
    this.figures = figures;
    this.out = out;
  }

  static void write(Accounts accounts, ByteWriter out) {
    BookCodec codec = new BookCodec(accounts.figures, out.writeInt(accounts.names.size()));
    accounts
        .order
        .accountsWithin(null)
        .forEach(account -> {
          codec.writeName(accounts.names.bytes(account));
          codec.writeHoldings(accounts.holdings, account);
        });
  }

  private void writeName(byte[] name) {
    int shared = Arrays.mismatch(lastName, name);
    Compact.writeNumber(shared, out);
    Compact.writeNumber(name.length - shared, out);
    out.writeRaw(name, shared, name.length - shared);
    lastName = name;
  }

  private void writeHoldings(Holdings holdings, int account) {
    long only = holdings.keyInRow(account);
    if (only != 0 && Figure.HELD.matches(only)) {
      Compact.writeNumber(1, out);
      writeHolding(
          Figure.packedAsset(only),
          holdings.first(account, only),
          holdings.secondInRow(account),
          0);
      return;
    }
    long[] table = holdings.held(account);
    long[] assets = Figures.assets(table, _ -> true);
    Compact.writeNumber(assets.length, out);
    for (long asset : assets) {
      long key = Figure.HELD.of(asset);
      writeHolding(
          asset,
          figures.first(table, key),
          figures.second(table, key),
          figures.first(table, Figure.SINCE.of(asset)));
    }
  }

  private void writeHolding(long asset, long balance, long locked, long since) {
    long key = Figure.HELD.of(asset);
    long turn = figures.first(turns, key);
    Compact.writeNumber(
        turn << FLAG_BITS | (locked == 0 ? 0 : HAS_LOCKED) | (since == 0 ? 0 : HAS_SINCE), out);
    if (turn == 0) {
      turns = figures.add(turns, key, Figures.size(turns) + 1, 0);
      out.writeLong(asset);
    }
    Compact.writeNumber(balance, out);
    if (locked != 0) {
      Compact.writeNumber(locked, out);
    }
    if (since != 0) {
      Compact.writeNumber(since, out);
    }
  }
}
