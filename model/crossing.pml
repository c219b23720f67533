/*
 * Both roots have been rebuilt, and the cash root holds a trade whose outcome nobody has shown. It says
 * HOLD again whenever it learns anything. A late child shows the depository that the trade settled, so
 * the depository's proof and a HOLD can cross. rebuild.pml has the trade itself, but no messages.
 */
#include "faults.pml"

/* The rule that -DWITHOUT=NAME removes. */
#define PROOF_IS_ANSWERED 1  /* the cash root answers the proof of a trade that it held with RELEASE */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define HOLDS 3

mtype = { HOLD, RELEASE, DECIDED };
chan toM = [HOLDS + 1] of { mtype };
chan toC = [1] of { mtype };

bool heldAtC = true, heldAtM, isShown, hasEnded;
byte holds;

active proctype Roots() {
  do
  :: d_step { heldAtC && holds < HOLDS -> holds++; toM!HOLD }
  :: d_step { toM?[HOLD] -> toM?HOLD; heldAtM = heldAtM || !hasEnded }
  :: d_step { heldAtM && !isShown -> isShown = true; heldAtM = false; hasEnded = true; toC!DECIDED }
  /* It forgets what it has ended, once it waits for no neighbour. */
  :: d_step { hasEnded -> hasEnded = false }
  :: d_step { toC?[DECIDED] -> toC?DECIDED; heldAtC = false;
       if
       :: with(PROOF_IS_ANSWERED) -> toM!RELEASE
       :: else
       fi }
  :: d_step { toM?[RELEASE] -> toM?RELEASE; heldAtM = false; require(isShown, half_done) }
  :: timeout -> break
  od;
  require(!heldAtC && !heldAtM, record_left)
}
