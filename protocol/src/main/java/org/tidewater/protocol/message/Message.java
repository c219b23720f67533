package org.tidewater.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.value.Vouchers;

/** A message on a link. Messages of one type have one size, and none can name an account. */
public sealed interface Message {
  /** From a child to its parent. */
  sealed interface Up extends Message {
    HashLock hash();

    Tree tree();
  }

  /** From a parent to its child. */
  sealed interface Down extends Message {
    Tree tree();
  }

  /** Between the two roots. */
  sealed interface Across extends Message {}

  /** Someone below is to receive on these terms. It has a tag if it goes with a buyer's bid. */
  record Expect(HashLock hash, Terms terms, Tag tag, Via via) implements Up {
    public Expect {
      tag.checkFits(terms.kind(), terms.scope(), terms.tree() == Tree.SECURITIES);
    }

    public Expect(HashLock hash, Terms terms, Tag tag) {
      this(hash, terms, tag, Via.NONE);
    }

    public Expect(HashLock hash, Terms terms) {
      this(hash, terms, Tag.NONE);
    }

    @Override
    public Tree tree() {
      return terms.tree();
    }
  }

  /** A buyer with no bid is waiting at the securities root. */
  record Wanted(HashLock hash) implements Across {}

  /** That buyer's EXPECT has ended. */
  record Unwanted(HashLock hash) implements Across {}

  /** The cash root has bound the seller's EXPECT to this attempt. */
  record Ready(Attempt attempt) implements Down {
    @Override
    public Tree tree() {
      return Tree.CASH;
    }
  }

  /**
   * The payment is locked below. Cash with a tag is a bid, which is locked ahead of the shares.
   * Shares with a tag answer a bid, and take level 2.
   */
  record Lock(Attempt attempt, Terms terms, Tag tag, Proof proof, Via via) implements Up {
    public Lock {
      tag.checkFits(terms.kind(), terms.scope(), true);
    }

    public Lock(Attempt attempt, Terms terms, Tag tag, Proof proof) {
      this(attempt, terms, tag, proof, Via.NONE);
    }

    public Lock(Attempt attempt, Terms terms, Tag tag) {
      this(attempt, terms, tag, Proof.NONE);
    }

    public Lock(Attempt attempt, Terms terms) {
      this(attempt, terms, Tag.NONE);
    }

    @Override
    public HashLock hash() {
      return attempt.hash();
    }

    @Override
    public Tree tree() {
      return terms.tree();
    }
  }

  /** A lock matched the EXPECT, on exactly its terms, and ends it. It has the lock's proof. */
  record Locked(Tree tree, Attempt attempt, Proof proof, Seal seal) implements Down {
    public Locked(Tree tree, Attempt attempt, Proof proof) {
      this(tree, attempt, proof, Seal.NONE);
    }

    public Locked(Tree tree, Attempt attempt) {
      this(tree, attempt, Proof.NONE);
    }
  }

  /** From the securities root: shares are locked for an EXPECT. It has the XOR of their tags. */
  record Matched(Attempt attempt, Tag tag, Memo memo) implements Across {
    public Matched(Attempt attempt, Tag tag) {
      this(attempt, tag, Memo.NONE);
    }
  }

  /** The secret, on its way to the ledger that decides. */
  record Claim(Tree tree, Attempt attempt, Secret secret) implements Up {
    @Override
    public HashLock hash() {
      return attempt.hash();
    }
  }

  /** From the cash root to the securities root: the trade is settled. */
  record Decided(Attempt attempt, Secret secret, Memo memo) implements Across {
    public Decided(Attempt attempt, Secret secret) {
      this(attempt, secret, Memo.NONE);
    }
  }

  /** From a rebuilt cash root: nobody can tell yet how this ended, so no watermark refunds it. */
  record Hold(Attempt attempt) implements Across {}

  /** The attempt that was held did not settle. */
  record Release(Attempt attempt) implements Across {}

  /** Book this lock. {@code balance} is the child's omnibus afterwards. */
  record Settled(
      Tree tree, Attempt attempt, Direction direction, Secret secret, Amount balance, Seal seal)
      implements Down {
    public Settled(Tree tree, Attempt attempt, Direction direction, Secret secret, Amount balance) {
      this(tree, attempt, direction, secret, balance, Seal.NONE);
    }
  }

  /** Release this lock. */
  record Refunded(Tree tree, Attempt attempt, Direction direction) implements Down {}

  /** Asks the parent to end an EXPECT. */
  record Withdraw(Tree tree, HashLock hash) implements Up {}

  /** The EXPECT has ended without a lock. */
  record Gone(Tree tree, HashLock hash) implements Down {}

  /** The receiver asks for a matched lock to be refunded. */
  record Decline(Tree tree, Attempt attempt) implements Up {
    @Override
    public HashLock hash() {
      return attempt.hash();
    }
  }

  /**
   * From a parent to a child that has many EXPECTs open in this tree: how many it should keep to.
   * It is only advice, and ends no record.
   */
  record Allowance(Tree tree, int expects) implements Message {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    public Allowance {
      if (expects < 0) {
        throw new IllegalArgumentException("an allowance is not negative");
      }
    }
  }

  /**
   * The highest level that the sender's release speaks.
   *
   * @param routeLevel from a parent, the least from there up to both roots. Anybody else repeats
   *     its own level, so that a custodian learns nothing of its client's bank
   */
  record Speaks(int level, int routeLevel) implements Message {
    /** What goes without saying. */
    public static final Speaks FIRST = new Speaks(Dialect.FIRST_LEVEL, Dialect.FIRST_LEVEL);

    public Speaks {
      if (Dialect.checkLevel(routeLevel) > Dialect.checkLevel(level)) {
        throw new IllegalArgumentException("a route speaks no more than a ledger on it");
      }
    }
  }

  /**
   * From a rebuilt ledger, after the outcomes that this neighbour lacked: the link takes work
   * again.
   */
  record Resumed() implements Message {}

  /**
   * Downwards, a leg that was in suspense at a rebuilt parent, and is now in this child's omnibus.
   * Upwards, a late word that a ledger below has booked it.
   *
   * @param scope as the parent sees it. It takes level 2, and is given only inside an institution
   * @param seal as on SETTLED. It takes level 3
   */
  record Restated(
      Attempt attempt,
      Secret secret,
      Kind kind,
      Direction direction,
      Leg leg,
      @Nullable Scope scope,
      Seal seal)
      implements Message {}

  /** The child has taken in one more restated debit, so its later locks of this asset are sound. */
  record Echo(Asset asset) implements Message {}

  /**
   * From a rebuilt child, whose parent has legs that it could not place: is this one of them?
   *
   * @param isPatient whether the answer must wait for absent ledgers that may have seen it settle
   */
  record Seek(
      HashLock hash, Direction direction, Leg leg, Scope scope, boolean isPatient, Knows knows)
      implements Message {
    /** How much the instruction still knows of its leg. */
    public enum Knows {
      /** One by name that has lost its match. The secret then shows which leg it is. */
      OFFER,
      HASH_AND_AMOUNT,
      /** A buyer by name that has found its hash again. It paid the seller's amount, not this. */
      HASH
    }

    public boolean knowsHash() {
      return knows != Knows.OFFER;
    }
  }

  /**
   * The leg that was sought has not settled.
   *
   * @param isLast whether every leg in that tree has been placed, so that no more need be sought
   */
  record Unseen(Seek sought, boolean isLast) implements Message {}

  /**
   * A piece of something that the depository has published, on its way down to every ledger.
   *
   * @param edition greater for a later one
   * @param piece from 0, of so many {@code pieces}
   */
  record Published(long edition, int piece, int pieces, List<Long> words) implements Message {
    public static final int WORDS = 8;

    public Published {
      if (edition <= 0 || piece < 0 || piece >= pieces || words.size() != WORDS) {
        throw new IllegalArgumentException("nothing that is published has such a piece");
      }
    }
  }

  /** About a corporate action, in the securities tree. From level 3. */
  sealed interface OfActions extends Message {}

  /**
   * Downwards, how far the depository has taken an action. Upwards, one that it may have lost.
   *
   * @param series of its vouchers. Only the depository knows which paying ledger that stands for
   */
  record Notice(ActionTerms terms, ActionStage stage, int series, Seal seal) implements OfActions {
    public Notice {
      Vouchers.checkSeries(series);
    }

    public Asset voucher() {
      return Vouchers.of(terms.currency(), series);
    }
  }

  /**
   * The child held this position at the record time, and is paid for it. The vouchers are now in
   * its omnibus, unless it is a fund.
   *
   * @param secret for a fund, that of the transfer by which it collects its cash
   */
  record Proceeds(ActionId action, Amount position, Secret secret) implements OfActions {
    public static final Secret IN_VOUCHERS = new Secret(0, 0, 0, 0);
  }

  /**
   * A ticket that asks for cash. One for vouchers goes up to the depository, and down to the paying
   * ledger. A fund's goes to its parent.
   */
  record Present(HashLock hash, Leg leg, Deadline deadline) implements OfActions {}

  /** Measures the queues on one link. It ends no record. */
  sealed interface Probe extends Message {}

  /**
   * From a child, or from the securities root to the cash root, among its work. It says how long
   * the sender's last one queued. A bank's counts its children's too.
   *
   * @param asksOnward a fund wants its institution to ask in turn. Others always do so, but an
   *     institution would then show its parents the trades between its funds
   */
  record Ping(int lagMillis, boolean asksOnward) implements Probe {
    public Ping(int lagMillis) {
      this(lagMillis, false);
    }
  }

  /**
   * The answer, with the longest that messages queue at any hop further up: on a trade's route, and
   * on that of a transfer in each tree.
   *
   * @param isBusy whether one of those hops carries much. From level 4
   */
  record Pong(int tradeMillis, int securitiesMillis, int cashMillis, boolean isBusy)
      implements Probe {
    public Pong(int tradeMillis, int securitiesMillis, int cashMillis) {
      this(tradeMillis, securitiesMillis, cashMillis, false);
    }

    public Pong(int everywhereMillis) {
      this(everywhereMillis, everywhereMillis, everywhereMillis);
    }
  }

  /** From a sub-fund: what is the lag on so many links above its parent? From level 2. */
  record Sound(int links) implements Probe {}

  /** The answer. */
  record Sounded(int links, int lagMillis) implements Probe {}

  /** The cash root's clock has reached this time, and every earlier decision has been sent. */
  record Watermark(Cutoff reached) implements Across {}

  /** Carries sealed notes between counterparties, through the securities root. */
  sealed interface Mail extends Message {}

  /** Upwards: the next note to this address is to come down this link. */
  record Box(Address address) implements Mail {}

  /** Upwards: this box is not needed. Downwards: there is no room for it, and it is gone. */
  record Shut(Address address) implements Mail {}

  /** Up to the root, and down the path of its box, which it uses up. With no box it is dropped. */
  record Note(Address address, Envelope envelope) implements Mail {}

  /** Downwards: the sender has lost its boxes. */
  record Reopen() implements Mail {}

  /** Mail between a fund and its parent. None of it leaves the institution. */
  sealed interface InHouse extends Mail {
    int LEVEL = 2;
  }

  // These five stay so that funds on 0.5.0, and stored outboxes, can be read. See notes.md.

  /** Upwards: the fund needs so many of the institution's boxes now. With 0, it will need some. */
  record Borrow(int boxes) implements InHouse {
    public Borrow {
      if (boxes < 0) {
        throw new IllegalArgumentException("a loan is not negative");
      }
    }
  }

  /** Downwards: this box is open, and is the fund's. {@code isLast} ends the answer to a BORROW. */
  record Lent(Address address, boolean isLast) implements InHouse {}

  /** Upwards: nobody was given this box, so it goes back among the spare ones. */
  record Returned(Address address) implements InHouse {}

  /** Upwards: is the counterparty of the sender's door {@code own} in this institution? */
  record Knock(Address own, Address theirs) implements InHouse {}

  /** Downwards: this door's counterparty is in the same institution. */
  record Inside(Address door) implements InHouse {}

  /** Mail for a circuit: one pair's share of the trunk between their institutions. */
  sealed interface OfCircuits extends InHouse {}

  /**
   * Downwards: the key for the cards of this institution's ledgers.
   *
   * @param isOriginal whether its parent has had it ever since the fund first spoke
   */
  record Institution(CardKey key, boolean isOriginal) implements OfCircuits {}

  /** Upwards: parcels of this circuit go to that institution, and come down this link. */
  record Join(long circuit, CardKey institution) implements OfCircuits {}

  /** Up to the trunk, or down from it. Only the circuit's two ends can open it. */
  record Parcel(long circuit, Envelope contents) implements OfCircuits {
    public Parcel {
      if (contents.isWide()) {
        throw new IllegalArgumentException("a parcel has one size");
      }
    }
  }

  /** Downwards: what has become of a circuit's parcels. */
  record Carried(long circuit, Fate fate) implements OfCircuits {
    /** Each parcel that goes up is answered by TAKEN, or covered by one of the others. */
    public enum Fate {
      /** The other institution has one more. */
      TAKEN,
      /** Some that this circuit sent may be lost. */
      LOST,
      /** Even some that were sent to it may be lost, in a rebuild or before it joined. */
      FORGOTTEN
    }
  }
}
