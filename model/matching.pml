/*
 * Matching by name: up to two sales at one ledger against two purchases at another, with a
 * tolerance, guesses, cancels, slices and reissues. Notes are FIFO with any delay. A buyer's own
 * offer is only advice. It is left out, but for the id that it brings ahead of a TAKE, unless the
 * buyer's ledger is FULL. With HINTS a purchase may tell its terms while it guesses.
 * With LOSS that side's ledger is restored once: notes in flight go, and so may its instructions.
 * The ledger has no slices or reissues yet.
 *
 * settlement.pml is taken as given: C settles two open locks with one hash and equal legs, or refunds
 * either, and each leg is then booked after any delay. A hold, a shortage, a crash and a timer are
 * all "not yet". Any ticket that fits may be taken, which covers every order of preference.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define PROOF_OF_BUYER     1  /* the seller answers only a lock that bears the pair's proof */
#define REISSUE_WHEN_IDLE  2  /* a sale changes its hash only with no lock open */
#define SWITCH_WHEN_IDLE   3  /* and so does a purchase */
#define SLICE_FITS         4  /* the buyer refuses a slice above what remains */
#define GUESS_ENDS_IDLE    5  /* a guess ends only with no lock open */
#define OWN_HASH           6  /* a ticket never has the hash of a guess */
#define SELLER_CONFIRMS    7  /* a purchase that took a ticket is matched only by the seller's word */
#define SELLER_WAITS       8  /* a seller that has given its word cannot cancel alone */
#define TICKET_USED_ONCE   9
#define SELLER_ASKS       10  /* a matched seller cancels only with the buyer */
#define BUYER_ASKS        11  /* a matched buyer likewise */
#define END_WHEN_IDLE     12  /* a cancel ends an instruction only with no lock open */
#define END_AFTER_BOTH    13  /* a settlement is open until both its legs are booked */
#define ROUND_THE_TOTAL   14  /* a slice's cash is the difference of two rounded totals */
#define SELLERS_AMOUNT    15  /* the seller's amount settles */
#define BUYER_ANSWERS     16  /* that seller is matched only by the buyer's answer, since the purchase may have ended */
#define SELLER_ASKED      17  /* a seller turns a stranger away while it has that stranger's namesake, even one that guesses */
#define BUYER_LOOKS       18  /* a buyer leaves a stranger's ticket while it has that ticket's namesake */
#define OFFERS_AGAIN      19  /* a ticket that has turned a taker away is offered again */
#define KEEPS_USEFUL      20  /* a full buyer returns no ticket that an unmatched purchase fits */
#define ADVICE_RECALLS    21  /* a returned ticket goes again when an offer that fits it comes */
#define INVITES           22  /* a buyer that has room again invites what it returned */
#define HINT_COMPARES     23  /* a hint ends only a guess whose terms differ */
#define DENIAL_ENDS       24  /* a match that the other side denies ends as cancelled */
#define REMINDS           25  /* in a channel's new epoch each side repeats its matches, so that a lost one is denied */
#define LOST_DENIES       26  /* a restored match that ends as lost is denied then */
#define DENIAL_WAITS      27  /* a denied match ends only with no lock open */
#define DROPS_THE_OFFER   28  /* a ledger that denies a ticket's match drops that ticket */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/* An instruction is 100 * its common id + its amount. An id of 0 is none, and so is an instruction of 0. */
#ifndef SALE
#define SALE 110
#endif
#ifndef PURCHASE
#define PURCHASE 110
#endif
#ifndef SALE2
#define SALE2 0
#endif
#ifndef PURCHASE2
#define PURCHASE2 0
#endif
#ifndef REISSUES
#define REISSUES 0
#endif
#ifndef EXPIRY
#define EXPIRY 0
#endif
#ifndef FULL
#define FULL 0
#endif
#ifndef HINTS
#define HINTS 0
#endif
/* A cheat sends any note at any time, and has whatever lock suits it. */
#define SELLER 1
#define BUYER  2
#ifndef CHEAT
#define CHEAT 0
#endif
#ifndef LOSS
#define LOSS 0
#endif

#define SHARES    3
#define TOLERANCE 1
#define NOBODY    7

/* Sides 0 and 1 are the sales, and 2 and 3 the purchases. */
#define sells(k) ((k) < 2)
#define terms(k) ((k) == 0 -> SALE : ((k) == 1 -> SALE2 : ((k) == 2 -> PURCHASE : PURCHASE2)))
#define id(k) (terms(k) / 100)
#define amount(k) (terms(k) % 100)
#define honest(k) (terms(k) && CHEAT != (sells(k) -> SELLER : BUYER))
/* With a common id a hash follows from the terms, which is what lets both sides guess it. */
#define guessHash(k) terms(k)
#define firstHash(k) (id(k) && !with(OWN_HASH) -> guessHash(k) : 1 + (k))
#define fits(i, j) (amount(i) - amount(j) <= TOLERANCE && amount(j) - amount(i) <= TOLERANCE && \
                    (!id(i) || !id(j) || id(i) == id(j)))
#define due(cash, shares) ((cash) * (shares) / SHARES)

mtype = { GUESSING, SILENT, UNMATCHED, TAKING, CONFIRMING, MATCHED, SETTLED, CANCELLED, EXPIRED, LOST, WAITING, TAKEN, LOCKED,
          DECIDED, OFFER, WITHDRAW, TAKE, CONFIRM, AGREE, RETRACT, REISSUE, CANCEL,
          ADVISE, UNADVISE, RETURN, INVITE, HINT };

mtype phase[4];                      /* 0 until it is instructed */
byte hash[4], slice[4], price[4];    /* the ticket that a side would lock for */
byte shares[4], cash[4];             /* booked */
byte trueShares[4], trueCash[4];     /* decided by C */
byte partners[4];                    /* a bit for each side that C has settled it with */
bool myCancel[4], theirCancel[4];
byte sale[4] = NOBODY;               /* whose ticket a purchase took */
byte taker[2];                       /* with LOSS, which purchase a sale has confirmed */
bool denied[4], restored[4], hasRestarted;

/* Side k has locks 2k and 2k + 1. It uses the second only when a rule is removed. */
mtype lock[8];
byte lockHash[8], lockShares[8], lockCash[8];
bool gotShares[8], gotCash[8];

mtype inbox[2];                      /* at the buyer's ledger, for each sale */
byte latestHash[2], latestSlice[2];
byte reissues;

bool isFull = FULL, owesInvite;        /* at the buyer's ledger */
bool offered[4], hinted[4];          /* for each purchase */
bool advised[4], returned[2];        /* at the seller's ledger, for each purchase and each sale */

chan toBuyer = [10] of { mtype, byte, byte, byte };  /* the sale, a hash and a slice */
#if FULL || HINTS || LOSS
#define TO_SELLER 10
#else
#define TO_SELLER 4
#endif
chan toSeller = [TO_SELLER] of { mtype, byte };      /* the sale or the purchase, and in a TAKE twice the id too */

/* Only after a loss can a note be for another taker than the one that has the ticket. */
#define number(j) (LOSS -> (j) - 2 : 0)
#define asTaker(j, i) ((i) + 2 * id(j) + 8 * number(j))
#define isAt(k, side) ((side) == (sells(k) -> SELLER : BUYER))

hidden byte k, n, h, q, t, note;

#define idle(k) (!lock[2 * (k)] && !lock[2 * (k) + 1])
#define open(k) (phase[k] && !over(k))
#define over(k) (phase[k] == SETTLED || phase[k] == CANCELLED || phase[k] == EXPIRED || phase[k] == LOST)
#define unmatched(k) (phase[k] == GUESSING || phase[k] == SILENT || phase[k] == UNMATCHED)
#define hasNamesake(first, name) (name && (unmatched(first) && id(first) == name || \
                                           unmatched(first + 1) && id(first + 1) == name))
#define isOfUse(i) (unmatched(2) && fits(i, 2) || unmatched(3) && fits(i, 3))
#define isWanted(i) (advised[2] && fits(i, 2) || advised[3] && fits(i, 3))
#define halfBooked(l) (lock[l] == DECIDED && (gotShares[l] || gotCash[l]))

/* The steps that a ledger is bound to take. When none is left, the two ledgers must agree. */
#define mustList(k) ((phase[k] == GUESSING || phase[k] == SILENT) && !myCancel[k] && shares[k] < SHARES && \
                         (idle(k) || !with(GUESS_ENDS_IDLE)))
#define mustTake(j, i) (!sells(j) && phase[j] == UNMATCHED && !myCancel[j] && inbox[i] == WAITING && fits(i, j) && \
                        (id(j) || !hasNamesake(2, id(i)) || !with(BUYER_LOOKS)))
#define mustSwitch(j) (!sells(j) && phase[j] == MATCHED && latestSlice[sale[j]] && \
                       latestHash[sale[j]] != hash[j] && (idle(j) || !with(SWITCH_WHEN_IDLE)) && \
                       (shares[j] + latestSlice[sale[j]] <= SHARES || !with(SLICE_FITS)))
#define isEnding(k) (myCancel[k] && theirCancel[k] || denied[k])
#define mustEnd(k) (open(k) && isEnding(k) && (idle(k) || !with(END_WHEN_IDLE) || denied[k] && !with(DENIAL_WAITS) || \
                    !with(END_AFTER_BOTH) && halfBooked(2 * (k))))
#define mustAdvise(j) (FULL && !sells(j) && phase[j] == UNMATCHED && !myCancel[j] && !offered[j])
#define mustInvite (!isFull && owesInvite && with(INVITES))
#define busy(k) (!idle(k) || mustAdvise(k) || mustList(k) || mustTake(k, 0) || mustTake(k, 1) || mustSwitch(k) || mustEnd(k))

inline takeTicket(side, ticketHash, ticketSlice, whose) {
  hash[side] = ticketHash;
  slice[side] = ticketSlice;
  price[side] = (with(ROUND_THE_TOTAL)
      -> due(amount(whose), shares[side] + slice[side]) - due(amount(whose), shares[side])
       : due(amount(whose), slice[side]))
}

inline endLock(l) {
  lock[l] = 0; lockHash[l] = 0; lockShares[l] = 0; lockCash[l] = 0; gotShares[l] = 0; gotCash[l] = 0
}

#define me _pid
#define mayLock ((phase[me] == GUESSING || phase[me] == CONFIRMING || phase[me] == MATCHED) && \
                 slice[me] && !isEnding(me) && \
                 lockHash[2 * me] != hash[me] && lockHash[2 * me + 1] != hash[me])
#define mayReissue(size) (sells(me) && reissues < REISSUES && shares[me] + size <= SHARES && \
                          phase[me] == MATCHED && (idle(me) || !with(REISSUE_WHEN_IDLE)))

inline reissue(size) {
  printf("> sends REISSUE for %d\n", size);
  reissues++;
  takeTicket(me, 10 + reissues, size, me);
  toBuyer ! REISSUE, me, hash[me], size
}

inline list() {
  phase[me] = UNMATCHED;
  if
  :: sells(me) -> h = firstHash(me); takeTicket(me, h, SHARES, me); toBuyer ! OFFER, me, h, SHARES
  :: else -> hash[me] = 0; slice[me] = 0; price[me] = 0
  fi
}

inline endAdvice() {
  if :: offered[me] -> offered[me] = false; toSeller ! UNADVISE, me :: else fi
}

inline take(i) {
  printf("> takes the ticket of sale %d\n", i);
  phase[me] = (with(SELLER_CONFIRMS) -> TAKING : MATCHED);
  sale[me] = i;
  inbox[i] = (with(TICKET_USED_ONCE) -> TAKEN : WAITING);
  require(id(me) || !hasNamesake(2, id(i)), wrong_party);
  toSeller ! TAKE, asTaker(me, i);
  endAdvice()
}

/* An amendment is such a cancel, and a new instruction. Its REPLACE is a WITHDRAW that only sways a preference. */
inline cancel() {
  printf("> cancels\n");
  myCancel[me] = true;
  endAdvice();
  if
  :: sells(me) && phase[me] == MATCHED ->
       toBuyer ! CANCEL, me, 0, 0;
       theirCancel[me] = theirCancel[me] || !with(SELLER_ASKS)
  :: !sells(me) && phase[me] == MATCHED ->
       toSeller ! CANCEL, sale[me];
       theirCancel[me] = theirCancel[me] || !with(BUYER_ASKS)
  :: sells(me) && phase[me] == UNMATCHED ->
       if :: returned[me] -> returned[me] = false :: else -> toBuyer ! WITHDRAW, me, 0, 0 fi;
       phase[me] = CANCELLED
  :: phase[me] == TAKING -> phase[me] = CANCELLED; sale[me] = NOBODY
  :: phase[me] == CONFIRMING && with(SELLER_WAITS)
  :: else -> theirCancel[me] = true
  fi
}

inline deny() {
  if
  :: sells(me) -> toBuyer ! WITHDRAW, me, 0, 0
  :: else -> toSeller ! RETRACT, sale[me] + 8 * number(me)
  fi
}

inline endAsLost() {
  printf("> ends as lost\n");
  if
  :: phase[me] == UNMATCHED && sells(me) -> deny()
  :: (phase[me] == CONFIRMING || phase[me] == MATCHED) && with(LOST_DENIES) -> deny()
  :: else
  fi;
  phase[me] = LOST; sale[me] = NOBODY
}

inline booked(l) {
  printf("> books a leg\n");
  if
  :: hash[me] == lockHash[l] -> slice[me] = 0; price[me] = 0  /* a ticket settles once */
  :: else
  fi;
  if
  :: gotShares[l] && gotCash[l] -> endLock(l)
  :: else
  fi;
  phase[me] = (idle(me) && open(me) && shares[me] >= SHARES -> SETTLED : phase[me])
}

#define lockSteps(l) \
  :: d_step { mayLock && !lock[l] && (l == 2 * me || lock[2 * me]) -> printf("> locks\n"); \
       lock[l] = LOCKED; lockHash[l] = hash[me]; lockShares[l] = slice[me]; lockCash[l] = price[me] } \
  :: d_step { lock[l] == LOCKED -> printf("> is refunded\n"); endLock(l) } \
  :: d_step { lock[l] == DECIDED && !gotShares[l] -> \
       gotShares[l] = true; shares[me] = shares[me] + lockShares[l]; booked(l) } \
  :: d_step { lock[l] == DECIDED && !gotCash[l] -> \
       gotCash[l] = true; cash[me] = cash[me] + lockCash[l]; booked(l) }

active [4] proctype Side() {
  honest(me);
  if
  :: d_step { id(me) ->
       printf("> is instructed, and guesses\n"); phase[me] = GUESSING; h = guessHash(me); takeTicket(me, h, SHARES, me) }
  :: d_step { printf("> is instructed, and does not guess\n"); list() }
  fi;
  do
  :: d_step { mayReissue(1) -> reissue(1) }
  :: d_step { mayReissue(2) -> reissue(2) }
  :: d_step { mayReissue(3) -> reissue(3) }
  :: d_step { mustList(me) -> printf("> is listed\n"); list() }
  :: d_step { mustAdvise(me) -> printf("> sends its offer\n"); offered[me] = true; toSeller ! ADVISE, me }
  :: d_step { HINTS && !sells(me) && phase[me] == GUESSING && !hinted[me] ->
       printf("> sends a HINT\n"); hinted[me] = true; toSeller ! HINT, me }
  :: d_step { mustTake(me, 0) -> take(0) }
  :: d_step { mustTake(me, 1) -> take(1) }
  :: d_step { mustSwitch(me) ->
       printf("> takes the latest ticket\n");
       n = (with(SELLERS_AMOUNT) -> sale[me] : me);
       takeTicket(me, latestHash[sale[me]], latestSlice[sale[me]], n) }
  :: d_step { open(me) && !myCancel[me] -> cancel() }
  :: d_step { mustEnd(me) -> printf("> ends cancelled\n"); phase[me] = CANCELLED;
       if :: denied[me] -> deny(); sale[me] = (shares[me] -> sale[me] : NOBODY) :: else fi }
  :: d_step { restored[me] && open(me) && idle(me) -> endAsLost() }
  :: d_step { EXPIRY && open(me) && idle(me) -> printf("> expires\n"); phase[me] = EXPIRED }
  lockSteps(2 * me)
  lockSteps(2 * me + 1)
  od
}

inline remindSeller(j) {
  toSeller ! TAKE, asTaker(j, sale[j]);
  if :: myCancel[j] && phase[j] == MATCHED -> toSeller ! CANCEL, sale[j] :: else fi
}

inline remindBuyer(i) {
  toBuyer ! CONFIRM, i, taker[i], 0;
  if :: myCancel[i] && phase[i] == MATCHED -> toBuyer ! CANCEL, i, 0, 0 :: else fi
}

/* What is still open is said again. A ledger forgets an instruction only once its locks are over. */
inline restart(forgets) {
  printf("> starts a new epoch after the loss\n");
  hasRestarted = true;
  do
  :: nempty(toBuyer) -> toBuyer ? _, _, _, _
  :: nempty(toSeller) -> toSeller ? _, _
  :: empty(toBuyer) && empty(toSeller) -> break
  od;
  inbox[0] = 0; inbox[1] = 0;
  for (k : 0 .. 3) {
    restored[k] = isAt(k, LOSS) && open(k);
    if :: restored[k] && forgets && idle(k) -> phase[k] = LOST; sale[k] = NOBODY :: else fi;
    if
    :: sells(k) && phase[k] == UNMATCHED -> toBuyer ! OFFER, k, hash[k], SHARES
    :: phase[k] == CONFIRMING -> remindBuyer(k)
    :: sells(k) && phase[k] == MATCHED && with(REMINDS) -> toBuyer ! OFFER, k, hash[k], SHARES; remindBuyer(k)
    :: !sells(k) && (phase[k] == TAKING || phase[k] == MATCHED && with(REMINDS)) -> remindSeller(k)
    :: else
    fi
  }
  skip
}

#define holdsTicket(j, i) (sale[j] == (i) && (!LOSS || open(j)))
#define isConfirmed(j, i, which) (holdsTicket(j, i) && number(j) == (which))

inline tellPurchase() {
  if
  :: sale[k] == n && phase[k] == TAKING && note == WITHDRAW ->
       phase[k] = UNMATCHED; sale[k] = NOBODY
  :: sale[k] == n && phase[k] == TAKING && note == CONFIRM && h == number(k) -> phase[k] = MATCHED
  :: sale[k] == n && phase[k] == TAKING && note == CONFIRM && h != number(k) -> phase[k] = UNMATCHED; sale[k] = NOBODY
  :: sale[k] == n && phase[k] == MATCHED && note == WITHDRAW -> denied[k] = with(DENIAL_ENDS) || myCancel[k]
  :: sale[k] == n && phase[k] == MATCHED && note == OFFER && LOSS -> remindSeller(k)
  :: sale[k] == n && phase[k] == MATCHED && note == CANCEL -> theirCancel[k] = true
  :: else
  fi
}

inline offerReturned(wanted) {
  for (k : 0 .. 1) {
    if :: returned[k] && wanted -> returned[k] = false; toBuyer ! OFFER, k, hash[k], SHARES :: else fi
  }
}

/* A guess that a hint has ended takes no new lock, and is listed once it is idle. */
inline takeHint() {
  for (k : 0 .. 1) {
    if
    :: phase[k] == GUESSING && id(k) == id(n) && (terms(k) != terms(n) || !with(HINT_COMPARES)) ->
         require(guessHash(k) != guessHash(n), stalled); phase[k] = SILENT
    :: else
    fi
  }
}

inline tellSellersLedger() {
  if
  :: note == ADVISE -> advised[n] = true; offerReturned(fits(k, n) && with(ADVICE_RECALLS))
  :: note == UNADVISE -> advised[n] = false
  :: note == RETURN && phase[n] == UNMATCHED -> require(!isWanted(n), stalled); returned[n] = true  /* or it would go to and fro */
  :: note == INVITE -> offerReturned(true)
  :: note == HINT -> takeHint()
  :: else
  fi
}

active proctype Mail() {
  do
  :: d_step { LOSS && !hasRestarted -> restart(true) }
  :: d_step { LOSS && !hasRestarted -> restart(false) }
  :: d_step { isFull -> printf("> has room for allegements again\n"); isFull = false }
  :: d_step { mustInvite -> printf("> sends INVITE\n"); owesInvite = false; toSeller ! INVITE, 0 }
  :: d_step { CHEAT != SELLER && nempty(toSeller) ->
       toSeller ? note, n;
       tellSellersLedger();
       t = n / 8; h = n % 8 / 2; n = n % 2;
       q = !id(n) && hasNamesake(0, h);
       printf("> gives sale %d its %e\n", n, note);
       if
       :: note == TAKE && phase[n] == UNMATCHED && q && with(SELLER_ASKED) ->
            toBuyer ! WITHDRAW, n, 0, 0;
            if :: with(OFFERS_AGAIN) -> toBuyer ! OFFER, n, hash[n], SHARES :: else fi
       :: note == TAKE && phase[n] == UNMATCHED && !(q && with(SELLER_ASKED)) ->
            require(!q, wrong_party);
            phase[n] = (with(BUYER_ANSWERS) -> CONFIRMING : MATCHED); taker[n] = t; toBuyer ! CONFIRM, n, t, 0
       :: note == TAKE && LOSS && (phase[n] == CONFIRMING || phase[n] == MATCHED) && t == taker[n] -> remindBuyer(n)
       :: note == TAKE && LOSS && (phase[n] == CONFIRMING || phase[n] == MATCHED) && t != taker[n] ->
            toBuyer ! WITHDRAW, n, 0, 0
       :: note == TAKE && LOSS && (over(n) || phase[n] == SILENT) -> toBuyer ! WITHDRAW, n, 0, 0
       :: note == AGREE && phase[n] == CONFIRMING && t == taker[n] ->
            phase[n] = MATCHED;
            if :: myCancel[n] -> toBuyer ! CANCEL, n, 0, 0 :: else fi
       :: note == RETRACT && phase[n] == CONFIRMING && t == taker[n] && myCancel[n] -> theirCancel[n] = true
       :: note == RETRACT && phase[n] == CONFIRMING && t == taker[n] -> phase[n] = SILENT
       :: note == RETRACT && phase[n] == MATCHED && t == taker[n] -> denied[n] = with(DENIAL_ENDS) || myCancel[n]
       :: note == CANCEL && phase[n] == MATCHED -> theirCancel[n] = true
       :: else
       fi }
  :: d_step { CHEAT != BUYER && nempty(toBuyer) ->
       toBuyer ? note, n, h, q;
       printf("> gives the buyer %e of sale %d\n", note, n);
       if
       :: note == OFFER && isFull && !(isOfUse(n) && with(KEEPS_USEFUL)) -> note = RETURN
       :: else
       fi;
       if
       :: note == RETURN -> owesInvite = true; toSeller ! RETURN, n
       :: note == OFFER && !(LOSS && (holdsTicket(2, n) || holdsTicket(3, n))) -> inbox[n] = WAITING; latestHash[n] = h; latestSlice[n] = q
       :: note == REISSUE && inbox[n] -> latestHash[n] = h; latestSlice[n] = q
       :: note == WITHDRAW -> inbox[n] = 0
       :: else
       fi;
       for (k : 2 .. 3) { tellPurchase() }
       if
       :: note == CONFIRM && (isConfirmed(2, n, h) || isConfirmed(3, n, h)) ->
            toSeller ! AGREE, n + 8 * h;
            if :: LOSS && myCancel[2 + h] -> toSeller ! CANCEL, n :: else fi
       :: note == CONFIRM -> toSeller ! RETRACT, n + 8 * h;
            if :: LOSS && with(DROPS_THE_OFFER) -> inbox[n] = 0 :: else fi
       :: else
       fi }
  od
}

inline decide(l, other) {
  lock[l] = DECIDED;
  trueShares[l / 2] = trueShares[l / 2] + lockShares[l];
  trueCash[l / 2] = trueCash[l / 2] + lockCash[l];
  partners[l / 2] = partners[l / 2] | 1 << other
}

#define pair(a, b) \
  :: d_step { lock[a] == LOCKED && lock[b] == LOCKED && lockHash[a] == lockHash[b] && \
              lockShares[a] == lockShares[b] && lockCash[a] == lockCash[b] -> \
       printf("> settles\n"); decide(a, b / 2); decide(b, a / 2) }
#define withCheat(l) \
  :: d_step { CHEAT && lock[l] == LOCKED -> printf("> settles with the cheat\n"); \
       n = (sells(l / 2) -> 2 : sale[l / 2] % NOBODY); decide(l, n) }
/* A stranger knows every hash and all terms, but has no proof. */
#define saleLock(a) pair(a, 4) pair(a, 5) pair(a, 6) pair(a, 7) withCheat(a) \
  :: d_step { lock[a] == LOCKED && !with(PROOF_OF_BUYER) -> \
       printf("> settles with a stranger\n"); require(false, wrong_party) }

active proctype CashRoot() {
  do
  saleLock(0) saleLock(1) saleLock(2) saleLock(3) withCheat(4) withCheat(5) withCheat(6) withCheat(7)
  od
}

#define forgeToSeller(what) \
  :: d_step { CHEAT == BUYER && empty(toSeller) -> printf("> takes %e\n", what); \
       do :: nempty(toBuyer) -> toBuyer ? _, _, _, _ :: empty(toBuyer) -> break od; toSeller ! what, 0 }
#define forgeToBuyer(what, forged, size) \
  :: d_step { CHEAT == SELLER && (what != OFFER || !inbox[0]) && empty(toBuyer) -> printf("> takes %e\n", what); \
       do :: nempty(toSeller) -> toSeller ? _, _ :: empty(toSeller) -> break od; toBuyer ! what, 0, forged, size }
#define forgeReissues(forged) \
  forgeToBuyer(REISSUE, forged, 1) forgeToBuyer(REISSUE, forged, 2) forgeToBuyer(REISSUE, forged, 3)

active proctype Cheater() {
  do
  forgeToSeller(TAKE) forgeToSeller(AGREE) forgeToSeller(RETRACT) forgeToSeller(CANCEL)
  forgeToBuyer(CANCEL, 0, 0) forgeToBuyer(WITHDRAW, 0, 0) forgeToBuyer(CONFIRM, 0, 0)
  forgeToBuyer(OFFER, firstHash(0), SHARES)
  forgeReissues(firstHash(0)) forgeReissues(11) forgeReissues(12)
  od
}

/* What alone may lead to a denial. */
#define hasGone(other, k) (phase[other] == LOST || phase[other] == SETTLED || phase[other] == EXPIRED || \
                           myCancel[k] && myCancel[other] || denied[other])

inline judgeSide() {
  require(trueShares[k] <= SHARES, paid_twice);
  require(!over(k) || (shares[k] == trueShares[k]) == (cash[k] == trueCash[k]), half_done);
  require(!over(k) || shares[k] == trueShares[k], moved_after_expiry);
  require(!(partners[k] & partners[k] - 1), wrong_party);
  n = (sale[k] == NOBODY -> k : sale[k]);
  require(trueCash[k] == due(amount(n), trueShares[k]), wrong_cash);
  if
  :: !sells(k) && !CHEAT && partners[k] -> require(fits(partners[k] - 1, k), wrong_cash)
  :: else
  fi;
  require(CHEAT || !denied[k] || (sells(k) -> hasGone(2 + taker[k % 2], k) : sale[k] == NOBODY || hasGone(sale[k], k)),
          cancelled_alone);
  if
  :: n != k && !CHEAT ->
       require(phase[n] != CANCELLED || phase[k] != MATCHED || myCancel[k] || denied[n], cancelled_alone);
       require(phase[k] != CANCELLED || phase[n] != MATCHED || myCancel[n], cancelled_alone);
       require(!(partners[n] & ~(1 << k)) || LOSS && phase[k] == TAKING, false_match)
  :: else
  fi
}

inline judgeAtRest() {
  require(sale[2] != k || sale[3] != k, false_match);
  require((phase[k] == UNMATCHED && !returned[k]) == (inbox[k] == WAITING), false_allegement);
  require(!returned[k] || isFull && !isOfUse(k), stalled);
  require(!open(k) || !myCancel[k] || phase[k] == MATCHED, stalled);
  n = (sale[2] == k -> 2 : (sale[3] == k -> 3 : NOBODY));
  if
  :: n == NOBODY -> require(phase[k] != MATCHED, views_differ)
  :: n != NOBODY && phase[k] == LOST -> require(over(n), views_differ)
  :: else ->
       require(phase[n] == phase[k] && shares[n] == shares[k] && cash[n] == cash[k], views_differ);
       require(!open(k) || myCancel[n] == theirCancel[k] && theirCancel[n] == myCancel[k], views_differ);
       require(!open(k) || hash[n] == hash[k] && slice[n] == slice[k] && price[n] == price[k], stalled)
  fi
}

hidden byte atRest;

active proctype Judge() {
  do
  :: d_step {
       atRest = !CHEAT && !EXPIRY && !len(toBuyer) && !len(toSeller) && !mustInvite;
       for (k : 0 .. 3) { judgeSide(); atRest = atRest && !busy(k) }
       for (k : 0 .. 1) { if :: atRest -> judgeAtRest() :: else fi }
       skip }
  od
}
