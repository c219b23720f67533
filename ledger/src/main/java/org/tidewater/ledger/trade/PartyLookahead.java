package org.tidewater.ledger.trade;

import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.attempt.AttemptRow.Giving;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecentCredits;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.table.Digests;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/** Loads what some parties, and some new instructions, are about to need. */
public final class PartyLookahead implements RecordLookahead.Owners {
  private static final HashLock ANY_HASH = new HashLock(0, 0, 0, 0);

  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Sweeps sweeps;
  private final Matching matching;
  private final Archive archive;
  private final Journal journal;
  private final HoldingLookahead holdings;
  private final RecentCredits recentCredits;
  private final int[] slots;

  /** Whether each will book a leg, and whether that is the one which it receives. */
  private final boolean[] posts;

  private final boolean[] receives;

  private final Digests references;
  private final Digests hashes;
  private final Digests archived;
  private final Digests screened;
  private final Digests ids;
  private final Digests credited;
  private int size;

  PartyLookahead(
      InstructionTable table,
      InstructionTimers timers,
      Sweeps sweeps,
      Matching matching,
      Archive archive,
      Journal journal,
      HoldingLookahead holdings,
      Context context,
      Allocator allocator,
      int most) {
    this.table = table;
    this.timers = timers;
    this.sweeps = sweeps;
    this.matching = matching;
    this.archive = archive;
    this.journal = journal;
    this.holdings = holdings;
    recentCredits = context.recentCredits();
    slots = new int[most];
    posts = new boolean[most];
    receives = new boolean[most];
    references = new Digests(most);
    hashes = new Digests(most);
    archived = new Digests(2 * most);
    screened = new Digests(2 * most);
    ids = new Digests(most);
    credited = new Digests(most);
    holdings.alsoLoad(allocator::touchLine);
  }

  @Override
  public void told(int slot) {
    posts[size] = false;
    receives[size] = false;
    slots[size++] = slot;
  }

  @Override
  public void posted(int slot, Direction direction) {
    posts[size] = true;
    receives[size] = direction == Direction.IN;
    slots[size++] = slot;
  }

  /** One by name, whose hash would cost more to work out twice than to wait for. */
  public void instruction(Command.Instruct request, Order.Settle order) {
    instruction(request, order, ANY_HASH);
  }

  public void instruction(Command.Instruct request, Order.Settle order, HashLock hash) {
    long referenceDigest = table.digestOf(request.client(), request.reference());
    Foresight ahead = request.logged().foresight();
    if (ahead == null || ahead.lackedBy() == null) {
      noteKeys(referenceDigest, archive.keyOf(request.client(), request.reference()), hash);
    } else {
      references.add(referenceDigest);
      hashes.add(table.digestOf(hash));
      screened.add(ahead.referenceKey());
      screened.add(ahead.hashKey());
    }
    Foresight.Guess guess = ahead == null ? null : ahead.guess();
    if (guess != null) {
      ids.add(matching.digestOfId(guess.pair(), guess.terms().commonId()));
    }
    Split gives = order.gives();
    if (gives != null) {
      holdings.note(gives.allocations().getFirst().account(), gives.asset());
    }
  }

  private void noteKeys(long referenceDigest, long archiveKey, HashLock hash) {
    references.add(referenceDigest);
    hashes.add(table.digestOf(hash));
    archive.noteKeys(archiveKey, hash, archived);
  }

  /** For the new instructions. */
  public long loadKeys() {
    long sum = table.rows().touchFree(hashes.size()) + matching.touchFree(hashes.size());
    sum += matching.touchIds(ids) + archive.touchScreened(screened);
    return sum + table.touch(references, hashes) + archive.touchAll(archived);
  }

  /** Notes the holdings that each will need, too. */
  public long loadRows() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += table.rows().touch(slots[i]) + (posts[i] ? 0 : timers.touch(slots[i]));
    }
    for (int i = 0; i < size; i++) {
      sum += posts[i] ? table.rows().attached(slots[i]).touch() : 0;
    }
    long seen = 0;
    int ending = 0;
    int posting = 0;
    for (int i = 0; i < size; i++) {
      InstructionRow row = table.at(slots[i]);
      noteHolding(row, receives[i] ? Direction.IN : Direction.OUT, posts[i]);
      if (posts[i]) {
        posting++;
        sum += journal.touch(row.hash());
        // A bit that another party set costs only a needless load.
        if (row.isBooked(Direction.IN)
            || row.isBooked(Direction.OUT)
            || (seen & 1L << slots[i]) != 0) {
          noteKeys(row.referenceDigest(), row.archiveKey(), row.hash());
          slots[ending++] = row.slot();
        }
        seen |= 1L << slots[i];
      }
    }
    size = ending;
    return sum + recentCredits.touchKeys(credited) + journal.touchLines(posting);
  }

  private void noteHolding(InstructionRow row, Direction leg, boolean isPosted) {
    if (row.has(leg) && (isPosted || row.giving() == Giving.OPEN)) {
      holdings.note(row.firstAccount(leg), row.asset(leg), !isPosted || leg == Direction.IN);
    }
    if (leg == Direction.IN) {
      credited.add(recentCredits.digestOf(row.asset(leg)));
    }
  }

  /** For those that will book their last leg. It forgets them all. */
  public long loadEndings() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += matching.touch(slots[i]) + sweeps.touch(slots[i]);
    }
    while (size > 0) {
      matching.noteId(slots[--size], ids);
    }
    return sum
        + matching.touchIds(ids)
        + table.touch(references, hashes)
        + archive.touchNewest(archived)
        + recentCredits.touchRows(credited);
  }
}
