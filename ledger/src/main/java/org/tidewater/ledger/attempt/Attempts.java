package org.tidewater.ledger.attempt;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import org.tidewater.ledger.agreement.Proofs;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.attempt.AttemptRow.Giving;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.pair.BidProof;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Tag;

/**
 * Runs every attempt of every party. The party with the secret (a seller, or a transfer's receiver)
 * claims, and the other pays in answer. Each has one live attempt at most.
 */
public final class Attempts<P extends Party> {
  private final Context context;
  private final Parents parents;
  private final Proofs proofs;
  private final Sponsor<P> sponsor;

  public Attempts(Context context, Parents parents, Proofs proofs, Sponsor<P> sponsor) {
    this.context = context;
    this.parents = parents;
    this.proofs = proofs;
    this.sponsor = sponsor;
  }

  /**
   * A buyer's first attempt is a bid. A transfer's payer expects nothing, so it only locks. Returns
   * whether it has locked.
   */
  public boolean begin(P row) {
    row.setDecoy(row.isShadowed());
    sponsor.begins(row);
    if (!row.has(IN)) {
      // A retry may get the same T, and a root takes each T once.
      Cutoff latest = context.ladder().bidCutoff(context.nowMillis(), row.deadline());
      lock(row, new Cutoff(Math.max(0, latest.epochMillis() - row.failures())));
      return true;
    }
    Tag tag = row.tag().isPresent() && sponsor.mayBid(row) ? row.tag() : Tag.NONE;
    // Rule 14: under the same tag, shares that were matched for this attempt could pay another.
    row.dropTag();
    row.setTagged(tag.isPresent());
    row.become(Getting.EXPECTING);
    row.setWithdraws(false);
    sponsor.expects(row);
    if (tag.isPresent()) {
      bid(row, tag);
      return true;
    }
    send(row, new Message.Expect(hash(row), row.terms(IN)));
    sponsor.asked(row);
    return false;
  }

  private void bid(P row, Tag tag) {
    Attempt attempt =
        new Attempt(hash(row), context.ladder().bidCutoff(context.nowMillis(), row.deadline()));
    BidProof bid = proofs.proveBid(row, attempt);
    send(row, new Message.Expect(attempt.hash(), row.terms(IN), bid.ofExpect(tag)));
    row.noteBid();
    lock(row, attempt, tag, bid.proof());
  }

  /** The first use of a ticket shows its secret, with which a hop could claim a second lock. */
  private HashLock hash(P row) {
    return row.isDecoy()
        ? context.seals().decoy(row.hash(), row.number(), context.hasher())
        : row.hash();
  }

  public void hear(P row, Message.Down message) {
    switch (message) {
      case Message.Ready ready -> onReady(row, ready.attempt().cutoff());
      case Message.Locked locked -> onLocked(row, locked);
      case Message.Settled posting -> onSettled(row, posting.direction());
      case Message.Refunded refund -> onRefunded(row, refund.direction());
      case Message.Gone _ -> {
        if (!row.withdraws()) {
          // Its own route takes no work, which says nothing of its counterparty.
          row.noteStall(context.nowMillis());
        }
        row.become(Getting.OPEN);
        sponsor.answered(row);
        backOff(row);
      }
    }
  }

  /** Rule 4: READY proves that this seller owns (H, T) at the cash root. */
  private void onReady(P row, Cutoff cutoff) {
    if (row.giving() == Giving.LOCKED) {
      return;
    }
    if (canLock(row, cutoff)) {
      lock(row, cutoff);
    } else {
      withdraw(row);
    }
  }

  private void onLocked(P row, Message.Locked locked) {
    Attempt attempt = locked.attempt();
    row.lock(IN, attempt.cutoff());
    sponsor.answered(row);
    if (!row.holdsSecret() && row.giving() != Giving.OPEN) {
      // Rule 16: a buyer whose bid is out, or paid, has nothing to say.
      return;
    }
    if (row.holdsSecret() && row.has(OUT) && row.giving() == Giving.OPEN) {
      answerBid(row, locked);
    } else if (!proofs.isFromCounterparty(row, locked)) {
      turnAway(row, attempt);
    } else if (!row.has(OUT)) {
      noteAttempt(row, attempt.cutoff());
      claimOrDecline(row, attempt, row.isWilling());
    } else if (row.holdsSecret()) {
      claimIfLocked(row, attempt);
    } else {
      buy(row, attempt);
    }
  }

  /** Rule 8: a seller that has locked for a stranger declines only once its own lock is back. */
  private void turnAway(P row, Attempt attempt) {
    if (row.giving() == Giving.OPEN) {
      claimOrDecline(row, attempt, false);
    }
  }

  /** Cash that is locked ahead of the shares is a bid. */
  private void answerBid(P row, Message.Locked bid) {
    Attempt attempt = bid.attempt();
    Tag tag = proofs.answerTo(row, bid, row.scope());
    if (tag != null
        && !attempt.cutoff().equals(row.lastCutoff())
        && canLock(row, attempt.cutoff())) {
      lock(row, attempt, tag, proofs.prove(row, attempt));
    }
    claimIfLocked(row, attempt);
  }

  /** A seller that claimed without its own lock would be paid for nothing. */
  private void claimIfLocked(P row, Attempt attempt) {
    claimOrDecline(row, attempt, attempt.cutoff().equals(row.lockOf(OUT)));
  }

  /** Rule 17: shares that match a bid's EXPECT are paid for by that bid or not at all. */
  private void buy(P row, Attempt attempt) {
    if (!row.isTagged() && canLock(row, attempt.cutoff())) {
      lock(row, attempt.cutoff());
    } else {
      send(row, new Message.Decline(row.tree(IN), attempt));
    }
  }

  private void claimOrDecline(P row, Attempt attempt, boolean claims) {
    send(
        row,
        claims
            ? new Message.Claim(row.tree(IN), attempt, row.secret())
            : new Message.Decline(row.tree(IN), attempt));
  }

  /** Each leg is booked as the parent says, whatever became of the other. */
  private void onSettled(P row, Direction direction) {
    markBooked(row, direction);
    if (direction == OUT) {
      sponsor.paid(row);
    } else if (row.isFinished()) {
      context.raise(Alarm.LEGS_DIFFER);
    }
  }

  private void onRefunded(P row, Direction direction) {
    if (direction == IN) {
      row.become(Getting.OPEN);
    } else {
      if (requireNonNull(row.lockOf(OUT)).hasPassed(context.nowMillis())) {
        row.noteStall(context.nowMillis());
        Backoff.rest(row, parents.staggerMillis(row.tree(OUT)), context);
      }
      row.become(Giving.OPEN);
      sponsor.refunded(row);
      withdraw(row);
      // Rule 8: only now that its own lock is back may the party let the other leg go.
      declineIncoming(row);
    }
    backOff(row);
  }

  private void declineIncoming(P row) {
    Cutoff receiving = row.lockOf(IN);
    if (receiving != null) {
      send(row, new Message.Decline(row.tree(IN), new Attempt(hash(row), receiving)));
    }
  }

  /** A rebuild has dropped them, and sends nothing more about them. */
  public void forgetRecords(P row) {
    if (row.giving() == Giving.LOCKED) {
      row.become(Giving.OPEN);
      sponsor.unlocked(row);
    }
    if (row.getting() != Getting.RECEIVED) {
      row.become(Getting.OPEN);
      sponsor.answered(row);
    }
  }

  /** By itself, it is for a leg that settled in books that were lost. */
  public void markBooked(P row, Direction direction) {
    sponsor.willBook(row, direction);
    row.noteLegBooked(context.nowMillis());
    if (direction == OUT) {
      row.become(Giving.PAID);
    } else {
      row.become(Getting.RECEIVED);
    }
  }

  /** For a party with no record, whose next attempt is of a new part. That begins by READY. */
  public void beginPart(P row) {
    row.become(Giving.OPEN);
    row.become(Getting.OPEN);
    row.forgetBooking();
    row.dropTag();
    row.setBackoff(0, 0);
  }

  /** One that is short takes its place in line. */
  private boolean canLock(P row, Cutoff cutoff) {
    return row.isWilling()
        && row.has(OUT)
        && sponsor.mayLock(row)
        && context.ladder().admits(context.nowMillis(), cutoff, row.deadline())
        && context.headroom().allows(row.scope(), cutoff, row.deadline());
  }

  private void lock(P row, Cutoff cutoff) {
    Attempt attempt = new Attempt(hash(row), cutoff);
    lock(row, attempt, Tag.NONE, proofs.prove(row, attempt));
  }

  private void lock(P row, Attempt attempt, Tag tag, Proof proof) {
    row.lock(OUT, attempt.cutoff());
    noteAttempt(row, attempt.cutoff());
    sponsor.locked(row);
    send(row, new Message.Lock(attempt, row.terms(OUT), tag, proof));
  }

  private void noteAttempt(P row, Cutoff cutoff) {
    row.noteAttempt(
        context.nowMillis(), cutoff.epochMillis(), parents.rungMillis(row, cutoff, cutoff));
  }

  public void withdraw(P row) {
    if (row.getting() == Getting.EXPECTING) {
      row.setWithdraws(true);
      send(row, new Message.Withdraw(row.tree(IN), hash(row)));
    }
  }

  /** The root ends expired EXPECTs by itself, at a pace that a crowd of WITHDRAWs would undo. */
  public void withdrawUnlessItLapses(P row) {
    if (row.getting() == Getting.EXPECTING
        && (context.nowMillis() < context.headroom().expiryMillis(row.scope(), row.deadline())
            || !parents.relay(row.tree(IN)).hasCrowd())) {
      withdraw(row);
    }
  }

  /** Counts a failed attempt when its last record ends. */
  private void backOff(P row) {
    if (row.isDecoy() && !row.isShadowed()) {
      // The ticket has passed to it, and it has yet to try that.
      row.setBackoff(0, 0);
    } else if (row.getting() != Getting.EXPECTING && !row.hasLock()) {
      Backoff.failed(row, context);
    }
  }

  /** For one with no lock, which will make no more attempts. */
  public void letGo(P row) {
    // A bid is paid only once its EXPECT is matched, so there is none left to withdraw.
    if (!row.isBooked(OUT)) {
      withdrawUnlessItLapses(row);
    } else if (row.holdsSecret()) {
      withdraw(row);
    }
  }

  private void send(P row, Message.Up message) {
    parents.relay(message.tree()).fromBelow(sponsor.holder(row), message);
  }
}
