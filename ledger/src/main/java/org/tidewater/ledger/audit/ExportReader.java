package org.tidewater.ledger.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Page;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** One pass over an export. It checks the chain as the pages go by. */
final class ExportReader {
  private final Iterator<byte[]> blocks;
  private final Findings findings;
  private final Seal seal = new Seal();
  private final List<ChainHead> heads;
  private final Heading heading;
  private final FrozenTape tape;
  private final List<JournalLine.Carried> balances = new ArrayList<>();
  private final List<Settlement> unbooked = new ArrayList<>();
  private long nextPage;
  private byte @Nullable [] page;

  /** The chain must pass through each of the {@code known} heads that lies on one of its pages. */
  ExportReader(Iterable<byte[]> export, List<ChainHead> known, Findings findings) {
    this.blocks = export.iterator();
    this.findings = findings;
    heading = new ByteReader(nextBlock()).read(Heading::read);
    for (int left = heading.balanceBlocks(); left > 0; left--) {
      for (ByteReader in = new ByteReader(nextBlock()); in.remaining() > 0; ) {
        balances.add(in.read(Export::readBalance));
      }
    }
    for (int left = heading.suspenseBlocks(); left > 0; left--) {
      unbooked.addAll(new ByteReader(nextBlock()).read(in -> in.readList(Settlement::read)));
    }
    tape = new FrozenTape(this::turnTo, heading.pageBytes(), heading.head().end());
    nextPage = tape.pageOf(heading.start().address());
    heads = Stream.concat(known.stream(), Stream.of(heading.head())).toList();
  }

  Heading heading() {
    return heading;
  }

  /** As the books stated them. */
  List<JournalLine.Carried> closingBalances() {
    return balances;
  }

  /** The debits in suspense, which have settled and are in no account yet. */
  List<Settlement> unbooked() {
    return unbooked;
  }

  JournalLines lines() {
    return new JournalLines(tape, heading.start());
  }

  /** Checks the pages that no line has needed, then the seal, and that nothing follows them. */
  void finish() {
    turnTo(tape.pageOf(tape.end()));
    if (heading.isSealed() && !Arrays.equals(seal.toBytes(), nextBlock())) {
      findings.fault(Findings.Check.CHAIN, "the export has changed since it was written");
    }
    if (blocks.hasNext()) {
      findings.fault(Findings.Check.CHAIN, "something follows the export's end");
    }
  }

  private byte[] turnTo(long number) {
    for (; nextPage <= number; nextPage++) {
      byte[] next = nextBlock();
      check(next);
      page = next;
    }
    return requireNonNull(page);
  }

  private void check(byte[] next) {
    boolean isLast = nextPage == tape.pageOf(tape.end());
    int lastBytes = Page.HEADER_BYTES + (int) (tape.end() % Page.payloadBytes(tape.pageBytes()));
    if (next.length != (isLast ? lastBytes : tape.pageBytes())) {
      throw new MalformedException("page " + nextPage + " has the wrong size");
    }
    if (isLast
        ? !Page.isNumbered(nextPage, next)
        : !Page.isSound(nextPage, next, tape.pageBytes())) {
      findings.fault(Findings.Check.CHAIN, "page " + nextPage + " is damaged or out of place");
    }
    if (page != null && !Arrays.equals(Page.link(next), Page.digest(page))) {
      findings.fault(
          Findings.Check.CHAIN, "page " + nextPage + " does not follow the page before it");
    }
    for (ChainHead head : heads) {
      if (tape.pageOf(head.end()) == nextPage
          && !ChainHead.of(head.end(), next, tape.pageBytes()).equals(head)) {
        findings.fault(Findings.Check.CHAIN, "the pages do not lead to the head " + head);
      }
    }
  }

  private byte[] nextBlock() {
    if (!blocks.hasNext()) {
      throw new MalformedException("it is cut short");
    }
    byte[] block = blocks.next();
    seal.add(block);
    return block;
  }
}
