/*
 * What a client may be told, and which books may serve it. The ledger has a keeper, a referee and
 * a second parent, any of which may be away. At any step its machines may all restart on any
 * earlier log, and the keeper may go back too. A log is its length, and a tag is its entry.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define BOOKMARK       1 /* a client hears only what a parent's bookmark reaches */
#define ASK_BOTH       2 /* a start with no whole run reads both parents' bookmarks */
#define NO_GRANT_WAITS 3 /* with no grant, clients wait for a bookmark however long that takes */
#define START_IS_GRANTED 4 /* a start with no grant serves no client */
#define NAMES_HISTORY  5 /* entries that were logged since the start do not reach a bookmark */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define MOST    4
#define REFEREE 0
#define SECOND  1

mtype = { WORK, COVER, UNCOVER };

mtype kind[MOST + 1] = COVER;
byte log, turn;   /* the last entry, and the last turn */
byte tag;         /* the referee's */
byte bookmark[2];
byte kept, named; /* the keeper's log, and the turn that names its run */
bool whole = true;
byte told;        /* the last entry that a client has heard of */
byte trusted;     /* the same, of those that it heard of while a parent answered */

#define covered (kind[turn] == COVER)
#define cleared (covered -> kept : (tag == turn -> turn : 0))
#define marked (bookmark[REFEREE] >= cleared || bookmark[SECOND] >= cleared || !with(BOOKMARK))

inline take(what) { log++; kind[log] = what; turn = log }
inline findTurn() { turn = log; do :: kind[turn] == WORK -> turn-- :: else -> break od }

active proctype Ledger() {
  byte was;
  bool proved;
  do
  :: d_step { log < MOST -> printf("> works\n"); log++; kind[log] = WORK }
  :: d_step { covered -> kept = log }
  :: d_step { log < MOST -> printf("> uncovers, or renews\n"); take(UNCOVER) }
  :: d_step { log < MOST -> printf("> covers\n"); take(COVER); named = turn; kept = log }
  :: d_step { tag != turn -> printf("> is granted %d\n", turn); tag = turn }
  :: d_step { cleared > bookmark[REFEREE] -> bookmark[REFEREE] = cleared }
  :: d_step { cleared > bookmark[SECOND] -> bookmark[SECOND] = cleared }
  :: d_step { cleared >= told && marked -> printf("> tells of %d\n", cleared); told = cleared; trusted = told }
  :: d_step { cleared > told && (tag == turn || !with(NO_GRANT_WAITS)) ->
       printf("> tells of %d while no parent answers\n", cleared); told = cleared }
  :: break
  od;
  atomic {
    was = log; select(log : 0 .. was);
    printf("> restarts on %d entries\n", log);
    if
    :: was = kept; select(kept : 0 .. was); whole = false; printf("> has its keeper go back to %d\n", kept)
    :: true
    fi;
    findTurn();
    if
    :: whole -> printf("> loads the whole run\n");
       log = (kept > log -> kept : log); findTurn(); proved = turn == named
    :: !whole
    :: !covered -> printf("> starts without its keeper\n")
    fi;
    /* The log may grow while the second parent is unheard. */
    was = (with(NAMES_HISTORY) -> log : MOST);
    if
    :: (tag <= log && bookmark[REFEREE] <= log || !with(START_IS_GRANTED)) &&
       (bookmark[SECOND] <= was || proved || !with(ASK_BOTH)) ->
         printf("> serves with %d entries\n", log);
         require(log >= (whole -> told : trusted), forgotten)
    :: else
    fi
  }
}
