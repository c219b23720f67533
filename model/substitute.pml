/*
 * One attempt (H, T) of a trade by name, against banks that want a stranger to take either side.
 *
 * Every bank cheats. They hold back, alter and forge whatever passes between a party and C, and
 * share all that they see with a stranger, who has shares, cash and a custodian. The parties'
 * custodians and the roots are honest. settlement.pml is taken as given: each root uses T once.
 *
 * Values that nobody can guess are bits, so the XOR of two is the same here as in the ledger.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define SELLERS_TAG   1  /* the seller's lock bears a tag that only the pair can make */
#define BIDS_PROOF    2  /* a bid's proof is not that of a lock after READY */
#define READY_HAS_NONE 3 /* after READY, MATCHED must bear no tag */
#define OLD_DECLINES  4  /* a seller by name whose route cannot carry its tag declines a bid */
#define TAG_IS_RANDOM 5  /* the buyer's tags have a part that its seller cannot make */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/* A ledger between the seller and C speaks only level 1. */
#ifndef OLD_ROUTE
#define OLD_ROUTE 0
#endif
/* The stranger is the seller itself, with the pair's key. The buyer's banks are then honest. */
#ifndef SELLER_CHEATS
#define SELLER_CHEATS 0
#endif
/* With 0 the stranger only tries to sell. */
#ifndef STRANGER_BUYS
#define STRANGER_BUYS 1
#endif

#define RANDOM     (with(TAG_IS_RANDOM) -> 1 : 0)
#define PAIR_TAG   (with(SELLERS_TAG) -> 2 : BID_PROOF)  /* without it, as by ticket */
#define LATE_PROOF 4
#define BID_PROOF  (with(BIDS_PROOF) -> 8 : LATE_PROOF)
#define OWN        16
#define BID_TAG    (RANDOM | OWN)

#define PARTY    1
#define STRANGER 2

byte known = OWN | SELLER_CHEATS * 14;  /* the cheats can make any XOR of these bits */
bool secretSeen = SELLER_CHEATS;

bool buyerAsked, buyerBids, buyerLocked, expectSent;
bool sellerLocked, sellerAnswered, lockSent;
byte sellersTag;

byte receiver, receiversTag, deliverer, matchedTag;  /* at M */
byte payee, payer, bidsTag, bidsProof;               /* at C */
bool ready;

inline make(value) {
  value = 0;
  if :: value = value | known & 1 :: true fi;
  if :: value = value | known & 2 :: true fi;
  if :: value = value | known & 4 :: true fi;
  if :: value = value | known & 8 :: true fi;
  if :: value = value | OWN :: true fi
}

active proctype Buyer() {
  do
  :: d_step { !buyerAsked -> buyerAsked = true; expectSent = true }
  :: d_step { !buyerAsked ->
       buyerAsked = true; expectSent = true; buyerBids = true; buyerLocked = true;
       known = known | (SELLER_CHEATS -> 0 : BID_TAG | BID_PROOF) }
  /* It has LOCKED, with its seller's proof. */
  :: d_step { receiver == PARTY && deliverer == PARTY && !buyerLocked ->
       buyerLocked = true; known = known | LATE_PROOF }
  /* Its bank says that the bid is back. */
  :: d_step { buyerBids && buyerLocked && !SELLER_CHEATS -> buyerLocked = false }
  od
}

active proctype Seller() {
  byte proof;
  do
  /* READY, true or forged. */
  :: d_step { !sellerLocked && !sellerAnswered -> sellerLocked = true; lockSent = true }
  /* LOCKED, likewise. */
  :: atomic { !sellerAnswered ->
       make(proof); sellerAnswered = true;
       if
       :: sellerLocked && proof == LATE_PROOF -> secretSeen = true
       :: !sellerLocked && proof == BID_PROOF && !(OLD_ROUTE && with(OLD_DECLINES)) ->
            sellerLocked = true; lockSent = true; secretSeen = true;
            sellersTag = (OLD_ROUTE -> 0 : PAIR_TAG)
       :: else
       fi;
       proof = 0 }
  od
}

active proctype Depository() {
  do
  :: d_step { expectSent && !receiver ->
       expectSent = false; receiver = PARTY;
       receiversTag = (buyerBids -> BID_TAG ^ BID_PROOF ^ PAIR_TAG : 0) }
  :: atomic { STRANGER_BUYS && !receiver -> receiver = STRANGER; make(receiversTag) }
  :: d_step { receiver && !deliverer -> receiver = 0; receiversTag = 0 }
  :: d_step { lockSent && receiver && !deliverer -> deliverer = PARTY; matchedTag = receiversTag ^ sellersTag }
  :: atomic { receiver && !deliverer ->
       deliverer = STRANGER; make(matchedTag); matchedTag = matchedTag ^ receiversTag }
  od
}

#define vouches \
  (ready -> !matchedTag || !with(READY_HAS_NONE) : matchedTag == bidsTag || matchedTag == (bidsTag ^ bidsProof))

active proctype CashRoot() {
  do
  :: d_step { !payee -> payee = PARTY }
  :: d_step { !payee -> payee = STRANGER }
  :: d_step { payee && !payer -> ready = true }
  :: d_step { payee && !payer && !ready && buyerBids -> payer = PARTY; bidsTag = BID_TAG; bidsProof = BID_PROOF }
  :: atomic { payee && !payer && !ready -> payer = STRANGER; make(bidsTag); make(bidsProof) }
  :: d_step { ready && !payer && buyerLocked && !buyerBids -> payer = PARTY }
  :: d_step { ready && !payer -> payer = STRANGER }
  /* It settles. A bank books cash as it likes, so only the shares show who has traded. */
  :: d_step { payer && deliverer && secretSeen && vouches ->
       if
       :: SELLER_CHEATS -> require(payer != PARTY || receiver == PARTY, half_done)
       :: else -> require(receiver == deliverer, wrong_party)
       fi }
  od
}
