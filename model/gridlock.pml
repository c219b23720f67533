/*
 * Ways to break a gridlock, none of which the ledger uses: see journal/gridlock.md.
 *
 * Several trades of one share for one coin, with balances. Links and relays are left out, and a
 * leg is locked or decided everywhere at once. That flatters every design, so a fault found here
 * is real, and a pass is only a hint.
 */
#include "faults.pml"

/* Who waits for whom. */
#define RING         1 /* A, B and C each sell a share to the next, and nobody has cash */
#define BACK_TO_BACK 2 /* A sells a share to B, who has nothing, and B sells it on to C */

/* The designs. */
#define WAIT       1 /* a lock needs a free balance: the protocol as it is */
#define PLEDGE     2 /* a lock in may fund a lock out, and each trade has its own secret */
#define LINKED     3 /* PLEDGE, and C settles a trade only after the trades that fund it */
#define ONE_SECRET 4 /* PLEDGE, and one claim settles every lock of every trade */
#define OVERDRAFT  5 /* ONE_SECRET, and A may lock cash that it does not have */
#define NETTING    6 /* OVERDRAFT, and C knows the set and settles it only when it is whole */

/* Nothing is refunded, so every trade must settle. */
#ifndef PROMPT
#define PROMPT 0
#endif

/* A, who holds the shared secret, claims as soon as any cash is locked under it. */
#ifndef CHEAT
#define CHEAT 0
#endif

#define TRADES (SHAPE == RING -> 3 : 2)
#define SHARES 0
#define CASH   1

mtype = { FREE, HELD, PAID, RETURNED }

/* Party i sells in trade i, and the next party buys. */
mtype legs[6] = FREE;
short balances[6];

#define leg(trade, asset)     legs[(trade) * 2 + asset]
#define balance(party, asset) balances[(party) * 2 + asset]
#define buyer(trade)          (((trade) + 1) % 3)
#define purchase(party)       (((party) + 2) % 3)

#define sharedSecret (DESIGN >= ONE_SECRET)
#define whole(trade) (trade >= TRADES || leg(trade, CASH) == HELD)

/* In the ring each party sells a share of its own, and not the one that it buys. */
#define mayLockShares(trade) \
  (balance(trade, SHARES) > 0 \
   || DESIGN != WAIT && SHAPE == BACK_TO_BACK && leg(purchase(trade), SHARES) == HELD)
#define mayLockCash(trade) \
  (balance(buyer(trade), CASH) > 0 \
   || DESIGN != WAIT && leg(buyer(trade), CASH) == HELD \
   || DESIGN >= OVERDRAFT && buyer(trade) == 0)
#define funded(trade) (balance(trade, SHARES) > 0 && balance(buyer(trade), CASH) > 0)

inline endLeg(trade, asset, payer, payee, outcome) {
  if
  :: leg(trade, asset) == HELD && outcome == PAID ->
       leg(trade, asset) = PAID; balance(payer, asset)--; balance(payee, asset)++
  :: leg(trade, asset) == PAID
  :: else -> leg(trade, asset) = RETURNED
  fi
}

inline endTrade(trade, outcome) {
  printf("> marks trade %d %e\n", trade, outcome);
  endLeg(trade, SHARES, trade, buyer(trade), outcome);
  endLeg(trade, CASH, buyer(trade), trade, outcome)
}

inline endAll(outcome) { endTrade(0, outcome); endTrade(1, outcome); endTrade(2, outcome) }

inline lock(trade, asset) {
  printf("> locks asset %d of trade %d\n", asset, trade);
  leg(trade, asset) = HELD
}

#define steps(trade) \
  :: d_step { trade < TRADES && leg(trade, SHARES) == FREE && mayLockShares(trade) -> \
       lock(trade, SHARES) } \
  :: d_step { leg(trade, SHARES) == HELD && leg(trade, CASH) == FREE && mayLockCash(trade) -> \
       lock(trade, CASH) } \
  :: d_step { !sharedSecret && leg(trade, CASH) == HELD && (DESIGN != LINKED || funded(trade)) -> \
       endTrade(trade, PAID) } \
  :: d_step { !sharedSecret && !PROMPT && leg(trade, SHARES) == HELD -> endTrade(trade, RETURNED) }

/* An honest A claims when its own sale's cash is locked, which is the last lock to be made. */
#define claimed \
  (leg(0, CASH) == HELD || CHEAT && (leg(1, CASH) == HELD || leg(2, CASH) == HELD))

#define solvent(party) (balance(party, SHARES) >= 0 && balance(party, CASH) >= 0)
#define agrees(trade)  ((leg(trade, SHARES) == PAID) == (leg(trade, CASH) == PAID))
#define done(trade)    (trade >= TRADES || leg(trade, CASH) == PAID)

active proctype Network() {
  d_step {
    balance(0, SHARES) = 1;
    balance(1, SHARES) = (SHAPE == RING);
    balance(2, SHARES) = (SHAPE == RING);
    balance(2, CASH) = (SHAPE == BACK_TO_BACK)
  }
  do
  steps(0)
  steps(1)
  steps(2)
  :: d_step { sharedSecret && claimed && (DESIGN != NETTING || whole(0) && whole(1) && whole(2)) ->
       endAll(PAID) }
  :: d_step { sharedSecret && !PROMPT && leg(0, SHARES) == HELD -> endAll(RETURNED) }
  :: timeout -> break
  od;
  /* Only the end is judged, so a design may dip below zero on its way there. */
  atomic {
    require(solvent(0) && solvent(1) && solvent(2), overdrawn);
    require(agrees(0) && agrees(1) && agrees(2), half_done);
    require(!PROMPT || done(0) && done(1) && done(2), stalled)
  }
}
