/*
 * Two dividends of two vouchers each, which name different paying ledgers. One institution sells them
 * a piece at a time, and the legs of a sale come in either order. The first paying ledger may never
 * have cash. Beside that, a rebuilt depository hears of a payment in vouchers that may be a lie.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define SERIES         1  /* a ticket goes to the paying ledger of its own vouchers */
#define OWN_CASH       2  /* an action is not paid from what another's vouchers have raised */
#define LOCKED_IS_SOLD 3  /* and a sale's cash may come before its vouchers go */
#define CREDIT_WAITS   4  /* a credit of vouchers stays in suspense until its debit is booked */
#define OWN_NEED       5  /* vouchers are sold only while their own action lacks cash */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/* What the institution puts into income by hand. */
#ifndef BY_HAND
#define BY_HAND 0
#endif

#define UNITS 2

bool isDue[2], isPaid[2], hasCash[2];
byte held[2], bought[2], cash, given, dueLast;
bool isLocked[2], cashToCome[2];

#define owed(a) (isDue[a] && !isPaid[a] -> UNITS : 0)
#define unsold(a) (held[a] - (with(LOCKED_IS_SOLD) && isLocked[a]))
#define raised(a) (owed(a) > unsold(a) -> owed(a) - unsold(a) : 0)
#define payerOf(a) (with(SERIES) -> a : dueLast)
#define lacks(a) (isPaid[a] -> UNITS - bought[a] : 0)

#define action(a) \
  :: d_step { !isDue[a] -> isDue[a] = true; held[a] = UNITS; dueLast = a } \
  :: d_step { (with(OWN_NEED) -> owed(a) : owed(0) + owed(1)) && held[a] && !isLocked[a] && !cashToCome[a] && hasCash[payerOf(a)] -> \
       isLocked[a] = true; cashToCome[a] = true; bought[payerOf(a)]++; \
       require(bought[0] <= UNITS && bought[1] <= UNITS, wrong_party); \
       require(!isPaid[a], wrong_cash) } \
  :: d_step { isLocked[a] -> isLocked[a] = false; held[a]-- } \
  :: d_step { cashToCome[a] -> cashToCome[a] = false; cash++ } \
  :: d_step { owed(a) && cash >= UNITS && (!held[a] || !with(OWN_CASH) || cash >= UNITS + raised(1 - a)) -> \
       isPaid[a] = true; cash = cash - UNITS; \
       require(lacks(a) <= given || !with(SERIES), wrong_cash) }

/* At the depository: the omnibus of the child that says that it paid, and of the one that got it. */
byte share, payers, receivers;
bool isCredited, isHeard, debitWaits, creditWaits;

active proctype Network() {
  hasCash[1] = true;
  if
  :: hasCash[0] = true
  :: skip
  fi;
  if
  :: share = 0  /* so it is a lie */
  :: share = 1
  fi;
  do
  action(0)
  action(1)
  :: d_step { given < BY_HAND -> given++; cash++ }
  :: d_step { !isHeard -> isHeard = true; debitWaits = true; creditWaits = true }
  :: d_step { !isCredited -> isCredited = true; payers = payers + share }
  :: d_step { debitWaits && payers -> debitWaits = false; payers-- }
  :: d_step { creditWaits && (!debitWaits || !with(CREDIT_WAITS)) ->
       creditWaits = false; receivers++;
       require(payers + receivers <= share, overdrawn) }
  :: timeout -> break
  od;
  /* Cash that is put in by hand names no action, so the second may have taken it. */
  require(isPaid[1] && (isPaid[0] || !hasCash[0] && given - lacks(1) < UNITS) && receivers == share, stalled)
}
