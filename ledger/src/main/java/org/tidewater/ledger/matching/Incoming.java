package org.tidewater.ledger.matching;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.matching.Listing.Owed;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** What a counterparty's notes do. It may cheat, so a note that is out of place changes nothing. */
final class Incoming implements Counterparties.Listener {
  private final Context context;
  private final Matching matching;
  private final Listings listings;
  private final Outgoing outgoing;
  private final Principals principals;

  Incoming(Context context, Matching matching, Principals principals) {
    this.context = context;
    this.matching = matching;
    this.listings = matching.listings;
    this.outgoing = matching.outgoing;
    this.principals = principals;
  }

  @Override
  public void received(Counterparty from, ByteReader body) {
    Note note = Note.read(body);
    if (!matching.epochs.putsOff(from.number(), note)) {
      hear(from, note);
    }
  }

  /** For a note that was put off. */
  void hearLate(Counterparty from, Note note) {
    try {
      if (!matching.epochs.putsOff(from.number(), note)) {
        hear(from, note);
      }
    } catch (MalformedException _) {
      context.raise(Alarm.NOTE_UNREADABLE);
    }
  }

  private void hear(Counterparty from, Note note) {
    Listing known = listings.find(from.number(), note.hash());
    if (note instanceof Note.Confirm confirm && !isFor(known, confirm)) {
      onStrayConfirm(from.number(), known, confirm);
    } else if (note instanceof Note.Hint hint) {
      endGuesses(matching.choices.guessesThatMiss(from.number(), matching.asListed(hint.terms())));
    } else if (note instanceof Note.Invite invite) {
      outgoing.offerReturned(from.number(), Math.min(invite.offers(), Room.MOST_INVITED));
    } else if (note instanceof Note.Return) {
      int pair = from.number();
      onReturned(pair, known != null ? known : listings.findOpenTaker(pair, note.hash().word0()));
    } else if (known == null) {
      onUnknown(from, note);
    } else {
      switch (known.state()) {
        case ALLEGED -> whileAlleged(known, note);
        case OPEN -> whileOpen(known, note);
        case TAKING -> whileTaking(known, note);
        case CONFIRMING -> whileConfirming(known, note);
        case MATCHED -> whileMatched(known, note);
        case CLOSED, GUESSING, WAITING -> {}
      }
    }
    if (note instanceof Note.Take take) {
      Listing ended = listings.find(from.number(), take.ownOffer());
      if (ended != null && ended.state() == State.ALLEGED) {
        listings.remove(ended);
      }
    }

    outgoing.send(from.number());
  }

  private static boolean isFor(@Nullable Listing known, Note.Confirm confirm) {
    return known != null
        && (known.state() == State.TAKING || known.state() == State.MATCHED)
        && !known.isIssuer()
        && known.taker() == confirm.taker();
  }

  /** Its taker has ended here, or was lost. No other may have that ticket. */
  private void onStrayConfirm(int pair, @Nullable Listing known, Note.Confirm confirm) {
    if (known != null && known.state() == State.TAKING) {
      matching.release(known);
    } else if (known != null && known.state() == State.ALLEGED) {
      listings.remove(known);
    }
    outgoing.answerStray(pair, confirm.hash(), Owed.RETRACT, confirm.taker());
  }

  /** A taker waits for an answer, and the first may have been lost in a restart. */
  private void onUnknown(Counterparty from, Note note) {
    if (note instanceof Note.Offer offer) {
      if (!Room.isWithinReason(listings, from.number())) {
        context.raise(Alarm.ALLEGEMENT_FLOOD);
      } else if (matching.room.isFullFor(from) && !isOfUse(from.number(), offer)) {
        matching.room.giveBack(from.number(), offer.hash());
      } else {
        allege(from, offer);
      }
    } else if (note instanceof Note.Take) {
      outgoing.answerStray(from.number(), note.hash(), Owed.WITHDRAW, 0);
    }
  }

  private boolean isOfUse(int pair, Note.Offer offer) {
    MatchTerms terms = matching.asListed(offer.terms());
    return offer.answers() != 0
        || listings.unmatched().stream()
            .anyMatch(own -> matching.choices.concerns(own, pair, terms));
  }

  /** Its other side may have been alleged since it left, and then it has a use there now. */
  private void onReturned(int pair, @Nullable Listing own) {
    if (own != null && own.state() == State.OPEN && own.isOffered()) {
      outgoing.offer(own, !matching.choices.concerns(listings.alleged(), pair, own.terms()));
    }
  }

  private void allege(Counterparty from, Note.Offer offer) {
    int pair = from.number();
    Listing theirs = listings.blank(pair, offer.hash());
    theirs.setTerms(matching.asListed(offer.terms()));
    matching.heirs.giveAgeTo(theirs);
    theirs.setOrphan(matching.crossings.isOrphan(theirs));
    listings.add(theirs, State.ALLEGED);
    Listing meant = listings.findOpenTaker(pair, offer.answers());
    if (meant != null && matching.choices.fitButForIds(meant, theirs)) {
      matching.take(meant, theirs);
    } else if (theirs.isIssuer() && offer.answers() != 0) {
      // It may be matched already, and then its confirmation is close behind.
      matching.lookLater(theirs);
    } else if (!(theirs.isIssuer() && matching.seek(theirs, true))) {
      MatchTerms terms = theirs.terms();
      Listing needed = listings.returnedTickets().best(pair, terms, matching.choices.fits(terms));
      if (needed != null) {
        outgoing.offer(needed, false);
      }
      endGuesses(matching.choices.guessesEndedBy(theirs));
    }
  }

  /** Ending one may remove another's listing. */
  private void endGuesses(List<Listing> guesses) {
    int[] parties = new int[guesses.size()];
    Arrays.setAll(parties, place -> guesses.get(place).holder());
    for (int party : parties) {
      principals.endGuess(party);
    }
  }

  private void whileAlleged(Listing theirs, Note note) {
    if (note instanceof Note.Withdraw) {
      listings.remove(theirs);
    } else if (note instanceof Note.Replace replace) {
      matching.heirs.expect(theirs, replace.heir());
      listings.remove(theirs);
    }
  }

  private void whileOpen(Listing issuer, Note note) {
    if (note instanceof Note.Take take) {
      Match.Agreed agreed = issuer.terms().agreedWith(take.deadline(), take.date());
      int tradeDay = issuer.terms().tradeDay();
      if (!issuer.terms().date().agreesWith(take.date())
          || (tradeDay != 0 && take.struck().isKnown() && take.struck().tradeDay() != tradeDay)
          || !matching.fit.leavesTime(agreed, 0)) {
        throw new MalformedException("no instruction with those dates matches this ticket");
      }
      outgoing.drop(issuer, Owed.OFFER);
      outgoing.setOffered(issuer, false);
      if (!matching.fit.leavesTime(agreed, context.nowMillis()) || isForAnother(issuer, take)) {
        outgoing.answerStray(issuer.pair(), issuer.hash(), Owed.WITHDRAW, 0);
        outgoing.owe(issuer, Owed.OFFER);
        return;
      }
      issuer.engage(new Engagement(agreed, take.ownOffer().word0(), take.mark()));
      listings.change(issuer, State.CONFIRMING, issuer.hash());
      principals.strike(issuer.holder(), take.struck());
      HashLock settling = principals.bind(issuer.holder(), take.mark());
      issuer.setSettling(settling);
      outgoing.owe(issuer, Owed.CONFIRM);
      principals.paired(issuer.holder(), settling, agreed);
    }
  }

  /** Only this ledger knows of the instructions that it has yet to offer. */
  private boolean isForAnother(Listing issuer, Note.Take take) {
    Listing taker = listings.find(issuer.pair(), take.ownOffer());
    return taker != null
        && taker.state() == State.ALLEGED
        && taker.isStrangerTo(issuer)
        && !issuer.accepts(taker)
        && matching.choices.hasKinHere(taker);
  }

  private void whileTaking(Listing taker, Note note) {
    if (note instanceof Note.Confirm confirm && !principals.hasUsed(confirm.settling())) {
      matching.confirmed(taker);
      outgoing.repeat(taker, Owed.AGREE);
      principals.matched(taker.holder(), confirm.settling(), taker.agreed());
    } else if (note instanceof Note.Withdraw || note instanceof Note.Confirm) {
      matching.release(taker);
    }
  }

  private void whileConfirming(Listing issuer, Note note) {
    switch (note) {
      case Note.Answer answer when answer.taker() != issuer.taker() -> {}
      case Note.Answer answer when answer.agrees() -> onAgreed(issuer);
      case Note.Answer _ -> onRetracted(issuer);
      case Note.Cancel _ -> {
        onAgreed(issuer);
        counterpartyCancels(issuer);
      }
      case Note.Take take -> onTakenAgain(issuer, take);
      default -> {}
    }
  }

  private void onAgreed(Listing issuer) {
    listings.change(issuer, State.MATCHED, issuer.hash());
    outgoing.repeatCancel(issuer);
    principals.matched(issuer.holder(), issuer.settling(), issuer.agreed());
  }

  private void onRetracted(Listing issuer) {
    int party = issuer.holder();
    if (issuer.cancels()) {
      principals.cancelled(party);
    } else {
      int pair = issuer.pair();
      MatchTerms terms = issuer.terms();
      boolean isAcceptance = issuer.isAcceptance();
      long number = issuer.party();
      long age = issuer.age();
      // A taker that was matched and has since expired gives the same answer.
      boolean mayHaveMatched =
          !matching.fit.leavesTime(
              issuer.agreed(), context.nowMillis() + context.ladder().skewMillis());
      matching.close(party);
      matching.enter(party, number, pair, terms, false, isAcceptance, age);
      principals.unpaired(party, mayHaveMatched);
    }
  }

  /** A stranger's TAKE has used up the allegement, which the true taker may yet need. */
  private void onTakenAgain(Listing issuer, Note.Take take) {
    boolean isSame = issuer.engagement().isRepeatedBy(take);
    outgoing.repeat(issuer, isSame ? Owed.CONFIRM : Owed.WITHDRAW);
    if (!isSame && issuer.state() == State.MATCHED) {
      matching.lookLater(issuer);
    }
  }

  /**
   * All but a cancel or a split come from a ledger that has restarted, and may have forgotten the
   * match.
   */
  private void whileMatched(Listing own, Note note) {
    switch (note) {
      case Note.Cancel _ -> counterpartyCancels(own);
      case Note.Split split -> principals.counterpartySplits(own.holder(), split.offer());
      case Note.Withdraw denial when !own.isIssuer() -> onDenied(own, denial.expiredMillis());
      case Note.Answer answer when !answer.agrees() && answer.taker() == own.taker() ->
          onDenied(own, answer.expiredMillis());
      case Note.Offer _ when !own.isIssuer() -> outgoing.repeat(own, Owed.TAKE);
      case Note.Take take when own.isIssuer() -> onTakenAgain(own, take);
      case Note.Confirm _ -> outgoing.repeat(own, Owed.AGREE);
      default -> {}
    }
  }

  /**
   * The other side is gone, so this one ends once it has no lock. Only that lock's outcome tells
   * whether the other had settled. If the other may have expired, this one expires too.
   */
  private void onDenied(Listing own, long expiredMillis) {
    boolean mayHaveExpired =
        own.agreed().deadline().epochMillis() <= expiredMillis
            || !matching.fit.leavesTime(own.agreed(), context.nowMillis());
    if (own.cancels() || !mayHaveExpired) {
      own.noteDenial();
      own.noteCounterpartysCancel();
      principals.counterpartyCancels(own.holder());
      principals.cancelled(own.holder());
    }
  }

  private void counterpartyCancels(Listing own) {
    own.noteCounterpartysCancel();
    principals.counterpartyCancels(own.holder());
    if (own.cancels()) {
      principals.cancelled(own.holder());
    }
  }

  @Override
  public void hasRoom(Counterparty to) {
    outgoing.send(to.number());
  }

  @Override
  public void restarted(Counterparty with) {
    if (context.loss().epoch() != 0) {
      listings.skipLostNumbers();
    }
    matching.epochs.begin(with.number());
  }

  @Override
  public void revoked(Counterparty whose) {
    principals.holdAllWith(whose);
  }
}
