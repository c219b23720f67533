package org.tidewater.ledger.audit;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.Checkpoint;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A ledger's kept journal, and its balances at the journal's end. Any thread may read it. */
public final class Export implements Iterable<byte[]> {
  private static final int BALANCES_PER_BLOCK = 512;

  private final LedgerName ledger;
  private final long nowMillis;
  private final List<Heading.Parent> parents;
  private final Accounts accounts;
  private final Postings postings;
  private final List<Settlement> unbooked;

  /** Reads nothing yet. The accounts and the postings are frozen, at the same moment. */
  public Export(
      LedgerName ledger,
      long nowMillis,
      List<Heading.Parent> parents,
      Accounts accounts,
      Postings postings,
      Stream<JournalLine.Posting> inSuspense) {
    this.ledger = ledger;
    this.nowMillis = nowMillis;
    this.parents = parents;
    this.accounts = accounts;
    this.postings = postings;
    this.unbooked =
        inSuspense.map(one -> Settlement.of(one.cause().parentPosition(), one)).toList();
  }

  /** Each block has its length before it. */
  public void writeTo(OutputStream out) throws IOException {
    DataOutputStream blocks = new DataOutputStream(out);
    for (byte[] block : this) {
      blocks.writeInt(block.length);
      blocks.write(block);
    }
  }

  static void writeBalance(JournalLine.Carried line, ByteWriter out) {
    line.account().write(out);
    line.asset().write(out);
    out.writeLong(line.balance());
  }

  static JournalLine.Carried readBalance(ByteReader in) {
    return new JournalLine.Carried(AccountPath.read(in), Asset.read(in), in.readLong());
  }

  /** Makes each block, and reads each page from the disk, only when it is asked for. */
  @Override
  public Iterator<byte[]> iterator() {
    FrozenTape tape = postings.tape();
    Checkpoint start = postings.checkpoints().getFirst();
    Stream<byte[]> heading = Stream.of(start).map(this::heading);
    Stream<byte[]> balances =
        balances().gather(Gatherers.windowFixed(BALANCES_PER_BLOCK)).map(Export::block);
    Stream<byte[]> debits =
        unbooked.stream()
            .gather(Gatherers.windowFixed(BALANCES_PER_BLOCK))
            .map(some -> new ByteWriter().writeList(some, Settlement::write).toArray());
    Stream<byte[]> pages =
        LongStream.rangeClosed(tape.pageOf(start.address()), tape.pageOf(tape.end()))
            .mapToObj(tape.pages());
    return Stream.concat(Stream.concat(heading, balances), Stream.concat(debits, pages))
        .gather(Seal.appended())
        .iterator();
  }

  private byte[] heading(Checkpoint start) {
    FrozenTape tape = postings.tape();
    ChainHead head =
        ChainHead.of(tape.end(), tape.pages().apply(tape.pageOf(tape.end())), tape.pageBytes());
    int blocks = Math.toIntExact(Math.ceilDiv(balances().count(), BALANCES_PER_BLOCK));
    return new Heading(
            true,
            ledger,
            nowMillis,
            parents,
            blocks,
            Math.ceilDiv(unbooked.size(), BALANCES_PER_BLOCK),
            tape.pageBytes(),
            start,
            head)
        .toBytes();
  }

  private Stream<JournalLine.Carried> balances() {
    return accounts
        .all()
        .mapMulti((account, lines) -> {
          AccountPath path = account.path();
          account.forEachBalance(
              (asset, balance) -> lines.accept(new JournalLine.Carried(path, asset, balance)));
        });
  }

  private static byte[] block(List<JournalLine.Carried> balances) {
    ByteWriter block = new ByteWriter();
    balances.forEach(line -> writeBalance(line, block));
    return block.toArray();
  }
}
