package org.tidewater.ledger.migration;

import static org.tidewater.ledger.migration.Transcript.ATTEMPT;
import static org.tidewater.ledger.migration.Transcript.HASH;
import static org.tidewater.ledger.migration.Transcript.TERMS;

import java.util.Collections;
import java.util.List;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The relays and the venues. */
final class OldTrees {
  /** An attempt, a tag, a refund's time, a stage and a secret. */
  private static final int BID = ATTEMPT + 2 * Long.BYTES + 1 + HASH;

  private OldTrees() {}

  static void split(UntaggedBooks books, List<String> joinedTrees) {
    Branch securities = books.config.branch(Tree.SECURITIES);
    Branch cash = books.config.branch(Tree.CASH);
    if (securities != null) {
      int joined = Collections.frequency(joinedTrees, "SECURITIES");
      books.section("securities-relay", old -> relay(old, securities.children().size() + joined));
    }
    if (cash != null) {
      int joined = Collections.frequency(joinedTrees, "CASH");
      books.section("cash-relay", old -> relay(old, cash.children().size() + joined));
    }
    Role role = books.config.role();
    if (role == Role.DEPOSITORY || role == Role.INSTITUTION) {
      books.section("securities-venue", OldTrees::securitiesVenue);
    }
    if (role == Role.CENTRAL_BANK || role == Role.INSTITUTION) {
      books.section("cash-venue", OldTrees::cashVenue);
    }
  }

  private static void relay(Transcript old, int children) {
    old.bytes(2 * Long.BYTES).list(() -> record(old));
    // The allowance from the parent, and those of the children. Version 1 had no limit.
    for (int left = 1 + children; left > 0; left--) {
      old.out().writeInt(old.version() == 1 ? Integer.MAX_VALUE : old.in().readInt());
    }
    old.bytesSince(2, Long.BYTES);
  }

  private static void record(Transcript old) {
    var _ = old.flag() ? old.text() : old.bytes(Long.BYTES); // A child, or an instruction.
    old.bytes(HASH + TERMS).optional(Long.BYTES).bytes(2).bytesSince(2, 2);
  }

  private static void securitiesVenue(Transcript old) {
    matcher(old.bytes(2 * Long.BYTES));
    if (old.version() == 1) {
      old.zeros(Integer.BYTES);
    } else {
      old.list(
          () -> old.bytes(Long.BYTES + ATTEMPT).zeros(Long.BYTES)); // Early locks had no proof.
    }
  }

  private static void cashVenue(Transcript old) {
    old.bytes(Long.BYTES).list(HASH).bytes(2 * Long.BYTES);
    if (old.version() == 1) {
      versionOneAdmission(old);
    } else {
      old.list(HASH).list(() -> old.bytes(HASH + Long.BYTES).text());
    }
    matcher(old);
    old.listSince(2, BID);
  }

  /** Only its queue is kept: not its window, the attempts that count against that, or its lanes. */
  private static void versionOneAdmission(Transcript old) {
    ByteReader in = old.in();
    old.skip(64).list(() -> old.bytes(HASH).skip(in.readInt() + Long.BYTES));
    var _ = in.readList(_ -> old.skip(HASH).skip(in.readInt() + Long.BYTES));
    var _ = in.readList(_ -> old.skip(in.readInt() + 12));
    old.zeros(Integer.BYTES);
  }

  /** Version 1 repeats an offer's terms and a match's kind, which the relay's record has. */
  private static void matcher(Transcript old) {
    boolean repeats = old.version() == 1;
    old.list(() -> {
      boolean isBound = old.bytes(HASH).skip(repeats ? TERMS : 0).flag();
      old.bytesSince(isBound ? 1 : 2, Long.BYTES); // Its cut-off, or else its tag.
    });
    old.list(() -> old.bytes(ATTEMPT).skip(repeats ? 1 : 0));
    if (old.version() < 3) {
      attemptsByCutoff(old.in(), old.out());
    } else {
      old.list(ATTEMPT);
    }
    old.bytesSince(2, Long.BYTES);
  }

  /** Used attempts were a list of hashes for each cut-off. */
  private static void attemptsByCutoff(ByteReader in, ByteWriter out) {
    ByteWriter attempts = new ByteWriter();
    for (int cutoffs = in.readCount(); cutoffs > 0; cutoffs--) {
      long cutoffMillis = in.readLong();
      for (int left = in.readCount(); left > 0; left--) {
        attempts.writeRaw(in.readRaw(HASH), 0, HASH).writeLong(cutoffMillis);
      }
    }
    out.writeInt(attempts.size() / ATTEMPT).writeRaw(attempts.view().array(), 0, attempts.size());
  }
}
