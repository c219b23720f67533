package org.tidewater.ledger.trade;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.table.Digests;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/** Loads what some parties, and some new instructions, are about to need. */
public final class PartyLookahead implements RecordLookahead.Owners {
  private final Parties parties;
  private final PartyTable table;
  private final HoldingLookahead holdings;
  private final Archive archive;
  private final int[] slots;
  private final boolean[] posting;

  private final Digests references;
  private final Digests hashes;
  private final Digests archived;
  private int size;

  public PartyLookahead(Parties parties, Archive archive, HoldingLookahead holdings, int most) {
    this.parties = parties;
    this.table = parties.table();
    this.holdings = holdings;
    this.archive = archive;
    slots = new int[most];
    posting = new boolean[most];

    references = new Digests(most);
    hashes = new Digests(most);
    archived = new Digests(2 * most);
  }

  @Override
  public void party(int slot, boolean posts) {
    posting[size] = posts;
    slots[size++] = slot;
  }

  public void instruction(Command.Instruct request, Order.Settle order, HashLock hash) {
    noteKeys(request.client(), request.reference(), hash);
    noteHolding(order.securities());
    noteHolding(order.cash());
  }

  private void noteHolding(@Nullable Split split) {
    if (split != null) {
      holdings.note(split.allocations().getFirst().account(), split.asset());
    }
  }

  private void noteKeys(ClientId client, Reference reference, HashLock hash) {

    references.add(table.digestOf(client, reference));
    hashes.add(table.digestOf(hash));
    archive.noteKeys(client, reference, hash, archived);
  }

  public long run() {
    long sum = archive.touchAll(archived);
    for (int i = 0; i < size; i++) {
      sum += table.rows().touch(slots[i]) + parties.touchTimer(slots[i]);
    }
    for (int i = 0; i < size; i++) {
      sum += posting[i] ? table.rows().attached(slots[i]).touch() : 0;
    }
    for (int i = 0; i < size; i++) {
      follow(table.at(slots[i]), posting[i]);
    }
    size = 0;
    return sum + table.touch(references, hashes) + archive.touchNewest(archived);
  }

  private void follow(PartyRow row, boolean posts) {
    if (posts) {
      noteHolding(row, Direction.IN);
      noteKeys(row.client(), row.reference(), row.hash());
    }
    noteHolding(row, Direction.OUT);
  }

  private void noteHolding(PartyRow row, Direction direction) {
    if (row.has(direction)) {
      holdings.note(row.firstAccount(direction), row.asset(direction));
    }
  }
}
