/*
 * What a child may be told. A ledger books outcomes: its own decisions, those that its parent hands
 * it, and at the cash root trades, of which it tells the other root too. Its machines then go back
 * to any earlier log, with or without its keeper, while the child is down. The parent stands for
 * the other root as well, and may be silent at that start. A log is its length.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define DECISIONS_WAIT 1 /* a child hears of a decision only once a parent's bookmark reaches it */
#define COVERED_WAITS  2 /* also while the keeper has it */
#define NO_PATIENCE    3 /* and however long the parents are silent */
#define TRADES_WAIT    4 /* a trade waits too, unless the keeper has it */
#define START_WAITS    5 /* books that have read no bookmark since they started decide nothing */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/* With 1, a trade must also outlive the keeper, which it does not wait for. */
#ifndef TRADES_OUTLIVE_KEEPER
#define TRADES_OUTLIVE_KEEPER 0
#endif

#define MOST 4

mtype = { OWN, HANDED, TRADE };

mtype kind[MOST + 1];
bool covered, silent;
byte log, kept;
byte bookmark; /* at the parent */
byte linked;   /* the last entry that the parent's end of the link shows */
byte sent;     /* to the child, in order */

#define cleared (covered -> kept : log)
#define next    (sent + 1)
#define excused (covered && (!with(COVERED_WAITS) || silent && !with(NO_PATIENCE)))
#define free    (kind[next] == HANDED || bookmark >= next || \
                 kind[next] == OWN && (!with(DECISIONS_WAIT) || excused) || \
                 kind[next] == TRADE && (covered || !with(TRADES_WAIT)))

inline book(what) { log++; kind[log] = what }

/* The parent has had no acknowledgement of what is lost, and so hands its own word down again. */
inline lacksNone(fault) {
  for (lost : log + 1 .. sent) {
    require(kind[lost] == HANDED ||
            kind[lost] == TRADE && keeperLost && !TRADES_OUTLIVE_KEEPER, fault)
  }
  lost = 0
}

active proctype Ledger() {
  byte was, lost;
  bool keeperLost, read;
  if :: covered = true :: true fi;
  do
  :: d_step { log < MOST -> printf("> decides\n"); book(OWN) }
  :: d_step { log < MOST -> printf("> books its parent's word\n"); book(HANDED) }
  :: d_step { log < MOST -> printf("> decides a trade\n"); book(TRADE) }
  :: d_step { covered -> kept = log }
  :: d_step { silent = !silent }
  :: d_step { !silent -> bookmark = cleared }
  :: d_step { !silent && linked < cleared && kind[cleared] != OWN -> linked = cleared }
  :: d_step { sent < cleared && free -> sent++; printf("> tells the child of %d\n", sent) }
  :: break
  od;
  atomic {
    was = log; select(log : 0 .. was);
    printf("> restarts on %d entries\n", log);
    if
    :: covered -> log = (kept > log -> kept : log)
    :: covered -> keeperLost = true; printf("> has lost its keeper's run too\n")
    :: !covered
    fi
  };
  do
  :: d_step { silent = !silent }
  :: atomic { !silent && (bookmark > log || linked > log) -> printf("> is found out\n"); break }
  :: d_step { !silent && bookmark <= log && linked <= log ->
         printf("> reads its bookmark, and serves\n");
         read = true;
         lacksNone(forgotten) }
  :: d_step { read || !with(START_WAITS) ->
         printf("> refunds what is open at its cut-off\n");
         lacksNone(half_done) }
  od
}
