package org.tidewater.ledger.audit;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.Checkpoint;
import org.tidewater.ledger.posting.Line;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A ledger's kept journal, and its balances at the journal's end. Any thread may read it. */
public final class Export implements Iterable<byte[]> {
  private static final int BLOCK_BYTES = 64 << 10;

  private final List<byte[]> front = new ArrayList<>();
  private final Postings postings;

  /** Looks at every account, as a snapshot does. */
  public Export(
      LedgerName ledger,
      long nowMillis,
      List<Heading.Parent> parents,
      Book book,
      Postings postings) {
    this.postings = postings;
    ByteWriter block = new ByteWriter();
    for (Account account = book.accountAfter(null);
        account != null;
        account = book.accountAfter(account.path())) {
      AccountPath path = account.path();
      account.forEachBalance((asset, balance) -> {
        writeBalance(new Line.Carried(path, asset, balance), block);
        if (block.size() >= BLOCK_BYTES) {
          front.add(block.toArray());
          block.clear();
        }
      });
    }
    front.add(block.toArray());
    FrozenTape tape = postings.tape();
    ChainHead head =
        ChainHead.of(tape.end(), tape.pages().apply(tape.pageOf(tape.end())), tape.pageBytes());
    Checkpoint start = postings.checkpoints().getFirst();
    front.addFirst(
        new Heading(ledger, nowMillis, parents, front.size(), tape.pageBytes(), start, head)
            .toBytes());
  }

  /** Each block has its length before it. */
  public void writeTo(OutputStream out) throws IOException {
    DataOutputStream blocks = new DataOutputStream(out);
    for (byte[] block : this) {
      blocks.writeInt(block.length);
      blocks.write(block);
    }
  }

  static void writeBalance(Line.Carried line, ByteWriter out) {
    line.account().write(out);
    line.asset().write(out);
    out.writeLong(line.balance());
  }

  static Line.Carried readBalance(ByteReader in) {
    return new Line.Carried(AccountPath.read(in), Asset.read(in), in.readLong());
  }

  /** Reads each page from the disk only when it is asked for. */
  @Override
  public Iterator<byte[]> iterator() {
    FrozenTape tape = postings.tape();
    long first = tape.pageOf(postings.checkpoints().getFirst().address());
    return LongStream.rangeClosed(-front.size(), tape.pageOf(tape.end()) - first)
        .mapToObj(place ->
            place < 0 ? front.get((int) place + front.size()) : tape.pages().apply(first + place))
        .iterator();
  }
}
