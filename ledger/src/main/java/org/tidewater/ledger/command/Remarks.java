package org.tidewater.ledger.command;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What an order says that never leaves its ledger, and that the other side need not agree with.
 *
 * @param accruedUnits the part of a trade's cash that is accrued interest, or 0
 * @param priorityRevision as an amendment's sender saw it. A priority that was set since stays
 * @param description its sender's own. The ledger gives it back, and reads only the trade's ids
 * @param pool present while it is only a part of a block, or several parts
 * @param parts those that it was gathered from
 * @param partRule only its least part ever leaves the ledger, sealed, and only if it is to split
 * @param reallocation which version of its accounts it has
 */
public record Remarks(
    long accruedUnits,
    Revision priorityRevision,
    String description,
    @Nullable Pool pool,
    PartList parts,
    PartRule partRule,
    Reallocation reallocation) {
  // As the API's Description writes its line.
  private static final String BETWEEN_CELLS = "\u001f";
  private static final int TRADE_ID_CELL = 1;
  private static final int TRANSACTION_ID_CELL = 2;

  public static final Remarks NONE =
      new Remarks(0, Revision.ANY, "", null, PartList.NONE, PartRule.USUAL, Reallocation.NONE);
  public static final int MAX_DESCRIPTION_LENGTH = 500;

  /** So many instructions under this id are one block, whose reference is the id. */
  public record Pool(Reference id, int size) {
    public Pool {
      if (size < 1 || size > Split.MAX_ALLOCATIONS) {
        throw new IllegalArgumentException("a pool has 1 to " + Split.MAX_ALLOCATIONS + " parts");
      }
    }

    void write(ByteWriter out) {
      id.write(out.writeVarint(size));
    }

    static Pool read(ByteReader in) {
      int size = (int) in.readVarint();
      return new Pool(Reference.read(in), size);
    }
  }

  public Remarks {
    if (description.length() > MAX_DESCRIPTION_LENGTH
        || description.indexOf('\t') >= 0
        || description.indexOf('\n') >= 0) {
      throw new IllegalArgumentException("a description is one short line");
    }
  }

  public Remarks withAccrued(long units) {
    return new Remarks(units, priorityRevision, description, pool, parts, partRule, reallocation);
  }

  public Remarks seeing(Revision priority) {
    return new Remarks(accruedUnits, priority, description, pool, parts, partRule, reallocation);
  }

  public Remarks seeingReallocation(int number) {
    return reallocated(Reallocation.seen(number));
  }

  public Remarks described(String text, PartList from) {
    return new Remarks(accruedUnits, priorityRevision, text, pool, from, partRule, reallocation);
  }

  public Remarks in(@Nullable Pool other) {
    return new Remarks(
        accruedUnits, priorityRevision, description, other, parts, partRule, reallocation);
  }

  public Remarks splitting(PartRule rule) {
    return new Remarks(
        accruedUnits, priorityRevision, description, pool, parts, rule, reallocation);
  }

  Remarks reallocated(Reallocation version) {
    return new Remarks(accruedUnits, priorityRevision, description, pool, parts, partRule, version);
  }

  /** A gathered block does, whatever its messages say and however few accounts it comes to have. */
  public boolean refusesParts() {
    return partRule.isWhole() || !parts.equals(PartList.NONE);
  }

  /**
   * Whether both descriptions give a trade id, or both a unique transaction id, and they differ.
   */
  public boolean namesAnotherTradeThan(Remarks other) {
    if (description.equals(other.description)) {
      return false;
    }
    String[] own = description.split(BETWEEN_CELLS, -1);
    String[] theirs = other.description.split(BETWEEN_CELLS, -1);
    return IntStream.of(TRADE_ID_CELL, TRANSACTION_ID_CELL)
        .filter(cell -> cell < Math.min(own.length, theirs.length))
        .anyMatch(cell ->
            !own[cell].isEmpty() && !theirs[cell].isEmpty() && !own[cell].equals(theirs[cell]));
  }

  /** What a copy must repeat. Releases up to 0.5.0 kept nothing else of the same request. */
  Remarks terms() {
    Remarks terms = accruedUnits == 0 ? NONE : NONE.withAccrued(accruedUnits);
    if (reallocation.number() != 0) {
      terms = terms.reallocated(new Reallocation(reallocation.number(), 0));
    }
    return partRule.least() == null
        ? terms
        : terms.splitting(new PartRule(partRule.least(), false));
  }

  boolean isOnlyTerms() {
    return priorityRevision.equals(Revision.ANY)
        && description.isEmpty()
        && pool == null
        && reallocation.first() == 0
        && parts.equals(PartList.NONE)
        && partRule.stance() == PartRule.Stance.UNSTATED;
  }

  /** All but its accrued interest and its reallocation. */
  void writeRest(ByteWriter out) {
    Compact.writeText(description, out.writeVarint(priorityRevision.number() + 1));
    Compact.writeText(parts.lines(), out.writeNullable(pool, Pool::write));
  }

  static Remarks readRest(long accruedUnits, ByteReader in) {
    return new Remarks(
        accruedUnits,
        new Revision(in.readVarint() - 1),
        Compact.readText(in),
        in.readNullable(Pool::read),
        new PartList(Compact.readText(in)),
        PartRule.USUAL,
        Reallocation.NONE);
  }
}
