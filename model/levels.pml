/*
 * Two neighbours, each of which may take a release that speaks one more level, and go back from it,
 * any number of times. A link keeps its order, and its messages outlive a change of release.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define AWAITS_PROMISE 1 /* a new message is sent only to a neighbour that has promised its level */
#define PROMISE_BINDS  2 /* a rehearsal refuses books that have promised the level */
#define STAGED_IS_MUTE 3 /* nothing is promised between a rehearsal and its switch */
#define BOTH_OFFER     4 /* a level is promised only to a neighbour that has offered it */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define ROOM 4

mtype = { SPEAKS_OLD, SPEAKS_NEW, NEW_MESSAGE };
chan to[2] = [ROOM] of { mtype };

bool wasEverNew[2];

#define me _pid
#define out to[1 - me]
#define hasRoom (len(out) < ROOM)

active [2] proctype Ledger() {
  bool isNew, staged, promised, heardOffer, heardPromise;
  do
  :: d_step { !isNew && hasRoom -> printf("> upgrades\n"); isNew = true; wasEverNew[me] = true; out ! SPEAKS_NEW }
  :: d_step { isNew && !promised && hasRoom && (heardOffer || !with(BOTH_OFFER)) && (!staged || !with(STAGED_IS_MUTE)) ->
       printf("> promises\n"); promised = true; out ! SPEAKS_NEW }
  :: d_step { isNew && hasRoom && (heardPromise || heardOffer && !with(AWAITS_PROMISE)) -> out ! NEW_MESSAGE }
  :: d_step { isNew && !staged -> printf("> rehearses the earlier release\n");
       require(!promised || wasEverNew[1 - me], stalled);
       staged = !promised || !with(PROMISE_BINDS) }
  :: d_step { staged -> staged = false }
  :: d_step { staged && hasRoom -> printf("> goes back\n"); isNew = false; staged = false; out ! SPEAKS_OLD }
  :: d_step { to[me] ? SPEAKS_OLD -> heardOffer = false }
  :: d_step { to[me] ? SPEAKS_NEW -> heardPromise = heardPromise || heardOffer; heardOffer = true }
  :: d_step { to[me] ? NEW_MESSAGE -> require(isNew, other_rules) }
  od
}
