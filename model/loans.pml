/*
 * An institution's one pool of boxes, from which two funds borrow.
 *
 * A fund asks when it has a note to send, uses what it needs, and returns the rest. It may ask again
 * at any time, and always does when nothing else can happen. A link that is reopened loses what was
 * on it, and both ends drop that fund's boxes. The custodian sees only the pool being filled.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define OWN_RETURNS 1  /* the pool takes a box back only from the fund that has it */
#define ASK_AGAIN   2  /* a fund that has no answer asks again */
#define RETURN_REST 3  /* a fund keeps no spare box, which would let the custodian count funds */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#ifndef NOTES
#define NOTES 2
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#define BOXES 14
#define POOL 3
#define GONE 4

mtype = { BORROW, LENT, LAST, RETURNED, SHUT };

chan up[2] = [16] of { mtype, byte };
chan down[2] = [16] of { mtype, byte };
byte holder[BOXES];  /* at the institution: 0 if never opened, a fund's number + 1, POOL or GONE */
byte given[BOXES];   /* the fund that has given it to a counterparty, + 1 */
byte spare[2];       /* a box + 1 */
byte sent[2];
bool asked[2];
byte faults;

hidden byte box, i;
hidden mtype kind;

#define me _pid
#define still (len(up[me]) + len(down[me]) == 0)

/* The first that is in the pool, or that a refill opens. */
inline lend(as) {
  box = 0;
  do :: holder[box] && holder[box] != POOL -> box++ :: else -> break od;
  require(!given[box], wrong_party);
  holder[box] = me + 1;
  down[me] ! as, box
}

inline giveBack() {
  if :: spare[me] && with(RETURN_REST) -> up[me] ! RETURNED, spare[me] - 1; spare[me] = 0 :: else fi
}

/* One fund, with the institution's end of its link. */
active [2] proctype Fund() {
  do
  :: d_step { sent[me] < NOTES && (!asked[me] || still && with(ASK_AGAIN)) -> asked[me] = 1; up[me] ! BORROW, 0 }
  :: d_step { sent[me] < NOTES && asked[me] && faults < FAULTS -> faults++; up[me] ! BORROW, 0 }
  :: d_step { up[me] ? kind, box;
       if
       :: kind == BORROW -> lend(LENT); lend(LAST)
       :: kind == RETURNED && (holder[box] == me + 1 || !with(OWN_RETURNS)) ->
          require(holder[box] != GONE, unknown_record); holder[box] = POOL
       :: else
       fi }
  :: d_step { down[me] ? kind, box;
       if
       :: kind == LENT -> spare[me] = box + 1
       :: kind == LAST ->
          asked[me] = 0; giveBack();
          if
          :: sent[me] < NOTES -> sent[me]++; given[box] = me + 1
          :: else -> spare[me] = box + 1; giveBack()
          fi
       :: kind == SHUT && spare[me] == box + 1 -> spare[me] = 0
       :: else
       fi }
  :: d_step { faults < FAULTS ->
       printf("> loses its boxes for want of room\n"); faults++;
       for (i : 0 .. BOXES - 1) {
         if :: holder[i] == me + 1 -> holder[i] = GONE; down[me] ! SHUT, i :: else fi
       }; skip }
  :: d_step { faults < FAULTS ->
       printf("> has its link reopened\n"); faults++; spare[me] = 0;
       do :: len(up[me]) > 0 -> up[me] ? _, _ :: len(down[me]) > 0 -> down[me] ? _, _ :: still -> break od;
       for (i : 0 .. BOXES - 1) { holder[i] = (holder[i] == me + 1 -> GONE : holder[i]) }; skip }
  :: d_step { still ->
       require(sent[me] == NOTES || !asked[me] || with(ASK_AGAIN), stalled);
       for (i : 0 .. BOXES - 1) { require(holder[i] != me + 1 || given[i] == me + 1, record_left) }; skip }
  od
}
