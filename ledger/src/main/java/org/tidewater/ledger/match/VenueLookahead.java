package org.tidewater.ledger.match;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.context.RecentCredits;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/** Loads what some messages are about to need at a root. One search finds both sides of a lock. */
public final class VenueLookahead {

  private final Relay relay;
  private final Records records;
  private final UsedAttempts used;
  private final Decisions decisions;
  private final HoldingLookahead holdings;
  private final RecentCredits recentCredits;

  /** Null at the depository. The cash root's holdings are few, and stay in the cache. */
  private final @Nullable Hashes wanted;

  // Of the messages, by what they do, so that no loop has to ask.
  private final Digests offers;
  private final Digests locks;
  private final Digests outcomes;
  private final Digests buyers;

  /** The assets of trades that may settle. */
  private final Digests credited;

  // Of each LOCK.
  private final long[] attempts;
  private final long[] cutoffs;

  /** Of the records that they name. Those that may settle come first. */
  private final int[] slots;

  private int found;

  VenueLookahead(
      RecentCredits recentCredits,
      Relay relay,
      Matcher matcher,
      @Nullable Hashes wanted,
      HoldingLookahead holdings,
      int mostMessages) {
    this.recentCredits = recentCredits;
    this.credited = new Digests(mostMessages);
    this.relay = relay;
    this.records = relay.records();
    this.used = matcher.used();
    this.decisions = matcher.decisions();
    this.wanted = wanted;
    this.holdings = holdings;
    this.offers = new Digests(mostMessages);
    this.locks = new Digests(mostMessages);
    this.outcomes = new Digests(mostMessages);
    this.buyers = new Digests(mostMessages);
    this.attempts = new long[mostMessages];
    this.cutoffs = new long[mostMessages];
    this.slots = new int[mostMessages];
  }

  public void note(Link sender, MessageView message) {
    HashLock hash = message.hash();
    long digest = records.digestOf(hash);
    if (message.type() == MessageView.Type.EXPECT) {
      offers.add(digest);
      noteBuyer(hash);
    } else if (message.type() == MessageView.Type.LOCK) {
      cutoffs[locks.size()] = message.cutoffMillis();
      attempts[locks.size()] = used.digestOf(hash, message.cutoffMillis());
      locks.add(digest);
      if (wanted == null) {
        relay.noteOmnibus(sender.number(), message.asset(), holdings);
      }
    } else {
      outcomes.add(digest);
    }
  }

  public void note(Message message) {
    if (message instanceof Message.Matched shares) {
      outcomes.add(records.digestOf(shares.attempt().hash()));
    } else if (message instanceof Message.Decided decided) {
      outcomes.add(records.digestOf(decided.attempt().hash()));
    } else if (message instanceof Message.Wanted buyer) {
      outcomes.add(records.digestOf(buyer.hash()));
      noteBuyer(buyer.hash());
    } else if (message instanceof Message.Unwanted buyer) {
      noteBuyer(buyer.hash());
    }
  }

  private void noteBuyer(HashLock hash) {
    if (wanted != null && wanted.size() > 0) {
      buyers.add(wanted.digestOf(hash));
    }
  }

  /** Sums what it loads, and forgets the messages. Each step waits only for the one before. */
  public long load() {
    long sum = loadKeys();
    found = 0;
    find(outcomes, false);
    int receivers = found;

    find(locks, false);
    if (decisions.waitingLocks() > 0) {
      find(offers, true);
    }
    for (int i = 0; i < found; i++) {
      sum += records.rows().touch(slots[i]);
    }
    if (wanted != null) {
      sum += wanted.touchRows(buyers) + loadDecisions(receivers);
    } else {
      noteHoldings(receivers);
      sum += recentCredits.touchKeys(credited) + recentCredits.touchRows(credited);
    }
    offers.clear();
    locks.clear();
    outcomes.clear();
    return sum;
  }

  private long loadKeys() {
    long sum = touch(outcomes) + touch(locks) + touch(offers);
    for (int i = 0; i < locks.size(); i++) {
      Index set = used.indexOf(cutoffs[i]);
      sum += set == null ? 0 : set.touch(attempts[i]);
    }
    sum += records.rows().touchFree(offers.size());
    return wanted == null
        ? sum
        : sum + wanted.touchKeys(buyers) + decisions.touchFree(locks.size());
  }

  private long touch(Digests keys) {
    long sum = 0;
    for (int i = 0; i < keys.size(); i++) {
      sum += records.index().touch(keys.get(i));
    }
    return sum;
  }

  private void find(Digests keys, boolean arePayers) {
    for (int i = 0; i < keys.size(); i++) {
      slots[found] = records.index().guess(arePayers ? Records.ofPayers(keys.get(i)) : keys.get(i));
      found += slots[found] == Rows.NONE ? 0 : 1;
    }
  }

  private long loadDecisions(int receivers) {
    Rows<Void> rows = records.rows();
    long sum = 0;
    for (int i = 0; i < receivers; i++) {
      // A guess may have found another hash's payer.
      int slot = OpenRecord.decisionSlot(rows, slots[i]);
      sum +=
          slot == Rows.NONE || OpenRecord.direction(rows, slots[i]) == Direction.OUT
              ? 0
              : decisions.touch(slot);
    }
    return sum;
  }

  private void noteHoldings(int receivers) {
    Rows<Void> rows = records.rows();
    for (int i = 0; i < receivers; i++) {
      int payer = OpenRecord.payerSlot(rows, slots[i]);
      if (payer != Rows.NONE && !OpenRecord.isOwn(rows, slots[i])) {
        Asset asset = OpenRecord.asset(rows, slots[i]);
        if (!recentCredits.isEmpty()) {
          credited.add(recentCredits.digestOf(asset));
        }
        relay.noteOmnibus(payer, asset, holdings);
        relay.noteOmnibus(OpenRecord.holderSlot(rows, slots[i]), asset, holdings);
      }
    }
  }
}
