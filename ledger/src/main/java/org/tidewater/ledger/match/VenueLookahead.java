package org.tidewater.ledger.match;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;

/** Loads what some messages are about to need at a root. One search finds both sides of a lock. */
public final class VenueLookahead {
  /** A receiver and its payer. */
  private static final int SIDES = 2;

  private final Relay relay;
  private final Records records;
  private final UsedAttempts used;
  private final Decisions decisions;
  private final HoldingLookahead holdings;

  /** Its holdings are few, and stay in the cache. The depository has hardly any decisions. */
  private final boolean isCash;

  // Of each message.
  private final long[] digests;
  private final boolean[] settles;
  private int messages;
  private int newRecords;

  // Of each LOCK.
  private final long[] attempts;
  private final @Nullable Index[] attemptSets;
  private int locks;

  // Of each record that they name.
  private final int[] slots;
  private final boolean[] isPosted;

  VenueLookahead(
      Tree tree, Relay relay, Matcher matcher, HoldingLookahead holdings, int mostMessages) {
    this.isCash = tree == Tree.CASH;
    this.relay = relay;
    this.records = relay.records();
    this.used = matcher.used();
    this.decisions = matcher.decisions();
    this.holdings = holdings;
    this.digests = new long[mostMessages];
    this.settles = new boolean[mostMessages];
    this.attempts = new long[mostMessages];
    this.attemptSets = new Index[mostMessages];
    this.slots = new int[SIDES * mostMessages];
    this.isPosted = new boolean[SIDES * mostMessages];
  }

  public void note(Link sender, MessageView message) {
    note(message.hash(), false);
    if (message.type() == MessageView.Type.EXPECT) {
      newRecords++;
    } else if (message.type() == MessageView.Type.LOCK) {
      newRecords++;
      attemptSets[locks] = used.indexOf(message.cutoffMillis());
      attempts[locks++] = used.digestOf(message.hash(), message.cutoffMillis());
      if (!isCash) {
        relay.noteOmnibus(sender.number(), message.asset(), holdings);
      }
    }
  }

  /** A trade's MATCHED has further to come than its CLAIM, so that is what decides it. */
  public void note(Message message) {
    if (message instanceof Message.Matched shares) {
      note(shares.attempt().hash(), true);
    } else if (message instanceof Message.Decided decided) {
      note(decided.attempt().hash(), true);
    } else if (message instanceof Message.Wanted buyer) {
      note(buyer.hash(), false);
    }
  }

  private void note(HashLock hash, boolean settlesIt) {
    settles[messages] = settlesIt;
    digests[messages++] = records.digestOf(hash);
  }

  /** Sums what it loads, and forgets the messages. Each step waits only for the one before. */
  public long load() {
    long sum = loadKeys();
    int found = findRecords();
    for (int i = 0; i < found; i++) {
      sum += records.rows().touch(slots[i]);
    }
    if (isCash) {
      sum += loadDecisions(found);
    } else {
      noteHoldings(found);
    }
    messages = 0;
    newRecords = 0;
    locks = 0;
    return sum;
  }

  private long loadKeys() {
    long sum = records.index().touch(digests, messages);
    for (int i = 0; i < locks; i++) {
      Index set = attemptSets[i];
      sum += set == null ? 0 : set.touch(attempts[i]);
    }
    return sum + records.rows().touchFree(newRecords) + (isCash ? decisions.touchFree(locks) : 0);
  }

  private int findRecords() {
    Index index = records.index();
    int found = 0;
    for (int i = 0; i < messages; i++) {
      slots[found] = index.guess(digests[i]);
      isPosted[found] = settles[i];
      found += slots[found] == Rows.NONE ? 0 : 1;
      if (settles[i]) {
        slots[found] = index.guess(Records.ofPayers(digests[i]));
        isPosted[found] = true;
        found += slots[found] == Rows.NONE ? 0 : 1;
      }
    }
    return found;
  }

  private long loadDecisions(int found) {
    long sum = 0;
    for (int i = 0; i < found; i++) {
      int slot = OpenRecord.decisionSlot(records.rows(), slots[i]);
      sum += slot == Rows.NONE ? 0 : decisions.touch(slot);
    }
    return sum;
  }

  private void noteHoldings(int found) {
    Rows<Void> rows = records.rows();
    for (int i = 0; i < found; i++) {
      if (isPosted[i] && !OpenRecord.isOwn(rows, slots[i])) {
        relay.noteOmnibus(
            OpenRecord.holderSlot(rows, slots[i]), OpenRecord.asset(rows, slots[i]), holdings);
      }
    }
  }
}
