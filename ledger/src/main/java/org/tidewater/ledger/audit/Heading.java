package org.tidewater.ledger.audit;

import java.util.List;
import org.tidewater.ledger.posting.Checkpoint;
import org.tidewater.ledger.tape.Page;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * An export's first block. Blocks of balances follow it, then those of debits in suspense, then the
 * journal's pages, and a {@link Seal}.
 *
 * @param isSealed false for an export of version 1, which ends with its last page
 * @param takenMillis the log's time
 * @param start the checkpoint at which the pages begin
 */
public record Heading(
    boolean isSealed,
    LedgerName ledger,
    long takenMillis,
    List<Parent> parents,
    int balanceBlocks,
    int suspenseBlocks,
    int pageBytes,
    Checkpoint start,
    ChainHead head) {
  private static final int MAGIC = 0x54574158; // "TWAX"
  private static final int VERSION = 3;
  private static final Tree[] TREES = Tree.values();

  /**
   * The parent in one tree, and how many of its messages had been applied.
   *
   * @param sharedThrough the earliest position from which either end was rebuilt, or {@link #UNCUT}
   */
  public record Parent(Tree tree, LedgerName name, long received, long sharedThrough) {
    static final long UNCUT = Long.MAX_VALUE;
  }

  /** Whether the export goes back to the ledger's first posting. */
  public boolean isWhole() {
    return start.fromMillis() == 0;
  }

  byte[] toBytes() {
    // An auditor's earlier release can read any export that no rebuild has touched.
    boolean wasCut = parents.stream().anyMatch(parent -> parent.sharedThrough() != Parent.UNCUT);
    int version = suspenseBlocks > 0 || wasCut ? VERSION : isSealed ? 2 : 1;
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(version);
    ledger.write(out);
    out.writeLong(takenMillis)
        .writeList(
            parents,
            (parent, to) -> {
              parent.name().write(to.writeEnum(parent.tree()));
              to.writeLong(parent.received());
              if (version == VERSION) {
                to.writeLong(parent.sharedThrough());
              }
            });
    out.writeInt(balanceBlocks);
    if (version == VERSION) {
      out.writeInt(suspenseBlocks);
    }
    start.write(out.writeInt(pageBytes));
    return out.writeLong(head.end()).writeString(head.digest()).toArray();
  }

  static Heading read(ByteReader in) {
    if (in.readInt() != MAGIC) {
      throw new MalformedException("it is not an audit export");
    }
    int version = in.readVersion(VERSION, "the audit export");
    Heading heading =
        new Heading(
            version > 1,
            LedgerName.read(in),
            in.readLong(),
            in.readList(from ->
                new Parent(
                    from.readEnum(TREES),
                    LedgerName.read(from),
                    from.readLong(),
                    version > 2 ? from.readLong() : Parent.UNCUT)),
            in.readInt(),
            version > 2 ? in.readInt() : 0,
            in.readInt(),
            Checkpoint.read(in),
            new ChainHead(in.readLong(), in.readString()));
    if (Page.payloadBytes(heading.pageBytes) <= 0
        || heading.start.address() < 0
        || (heading.isWhole() && heading.start.address() > 0)
        || heading.start.address() > heading.head.end()) {
      throw new MalformedException("its heading is impossible");
    }
    return heading;
  }
}
