/*
 * A desk sends its requests, the ledger loses them all, and the desk sends them again: a held payment,
 * its release and perhaps a cancel, and a move of shares that a purchase brings in.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define QUARANTINE  1  /* nothing matches until the operator has cleared the alarms */
#define OLD_RELEASE 2  /* a release from before the loss lifts no hold */
#define MOVES_WAIT  3  /* a move whose funds depend on lost work waits for the operator */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

mtype = { OPEN, DONE, UNDONE };
mtype payment, move;          /* in the books */
mtype toldPayment, toldMove;  /* the outcomes that the desk was given first */
bool onHold, matched, bought;
bool cancels, lost, inQuarantine;
byte sent;

#define ALL 4
#define ended(state) (state == DONE || state == UNDONE)

inline end(state, told, outcome) {
  require(!told || told == outcome, two_histories);
  state = outcome;
  told = outcome
}

active proctype Ledger() {
  if :: cancels = true :: skip fi;
  do
  :: d_step { sent == 0 -> printf("> the payment\n"); sent++; payment = OPEN; onHold = true }
  :: d_step { sent == 1 -> printf("> its release\n"); sent++; onHold = inQuarantine && with(OLD_RELEASE) }
  :: d_step { sent == 2 -> sent++;
       if
       :: cancels && payment == OPEN && !matched -> printf("> its cancel\n"); end(payment, toldPayment, UNDONE)
       :: else
       fi }
  :: d_step { sent == 3 -> printf("> the move\n"); sent++;
       if
       :: inQuarantine && with(MOVES_WAIT) -> move = OPEN
       :: else -> end(move, toldMove, (bought -> DONE : UNDONE))
       fi }
  :: d_step { !lost && !bought -> printf("> the purchase settles\n"); bought = true }
  :: d_step { payment == OPEN && !matched && !(inQuarantine && with(QUARANTINE)) ->
       printf("> a receipt matches\n"); matched = true }
  :: d_step { payment == OPEN && matched && !onHold && !inQuarantine ->
       printf("> it is paid\n"); end(payment, toldPayment, DONE) }
  :: d_step { !lost && payment == OPEN && matched ->
       printf("> it expires at the receipt's deadline\n"); end(payment, toldPayment, UNDONE) }
  /* The neighbours remember the purchase. A payment that they remember is rebuild.pml's. */
  :: d_step { !lost && sent == ALL && payment != DONE -> printf("> the ledger is rebuilt\n");
       lost = true; inQuarantine = true; sent = 0; payment = 0; move = 0; matched = false }
  :: d_step { move == OPEN -> printf("> the operator asks the desk about the move\n"); move = toldMove }
  /* This operator overlooks the payment, so that only the rules keep it from being paid. */
  :: d_step { inQuarantine && sent == ALL -> printf("> the alarms are cleared\n"); inQuarantine = false;
       require(toldPayment != UNDONE || !matched, false_match) }
  :: atomic { timeout -> require(ended(move), stalled); break }
  od
}
