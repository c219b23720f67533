/*
 * A seller's ledger has lost a match, and is in quarantine. Its desk may send the sale again, and the
 * buyer may ask to cancel at any time. A lost purchase is the mirror of this, with CONFIRM for TAKE.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define SILENT_IN_QUARANTINE 1  /* a ledger in quarantine denies no trade */
#define SILENT_UNTIL_OPEN    2  /* nor one that has been sent again, and waits for its turn */
#define HEARS_AGAIN          3  /* a TAKE that got no answer is kept */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

mtype = { WAITING, OPEN, MATCHED, TAKE, OFFER, WITHDRAW };
mtype sale;
bool inQuarantine = true, kept, buyerCancels, purchaseEnded;
chan toSeller = [3] of { mtype };
chan toBuyer = [4] of { mtype };

#define inDoubt (inQuarantine && with(SILENT_IN_QUARANTINE) || sale == WAITING && with(SILENT_UNTIL_OPEN))

inline hearTake() {
  kept = false;
  if
  :: inDoubt -> kept = with(HEARS_AGAIN)
  :: !inDoubt && (sale == OPEN || sale == MATCHED) -> sale = MATCHED
  :: else -> toBuyer ! WITHDRAW
  fi
}

active proctype Ledgers() {
  toSeller ! TAKE;
  do
  :: d_step { !buyerCancels -> printf("> the buyer cancels, and reminds the seller\n"); buyerCancels = true; toSeller ! TAKE }
  :: d_step { toBuyer ? [OFFER] -> toBuyer ? _; toSeller ! TAKE }
  :: d_step { toBuyer ? [WITHDRAW] -> printf("> the buyer hears that there is no sale\n"); toBuyer ? _; purchaseEnded = buyerCancels }
  :: d_step { nempty(toSeller) -> toSeller ? _; hearTake() }
  :: d_step { kept && !inDoubt -> hearTake() }
  :: d_step { inQuarantine && !sale -> printf("> the sale is sent again\n"); sale = WAITING }
  :: d_step { inQuarantine -> printf("> the alarms are cleared\n"); inQuarantine = false }
  :: d_step { !inQuarantine && sale == WAITING -> printf("> the sale is open\n"); sale = OPEN;
       if :: !kept -> toBuyer ! OFFER :: else fi }
  :: atomic { timeout ->
       require(!(sale && purchaseEnded), cancelled_alone);
       require(purchaseEnded || sale == MATCHED, stalled);
       break }
  od
}
