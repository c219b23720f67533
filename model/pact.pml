/*
 * A pact, by which one peer's word lets a replica of three rejoin. F pledges to work only with L,
 * while X seems to be gone. L's pledge to F is the same the other way round, and is left out.
 *
 * X may be running all along. Any replica may restart, and one at a time on an old disk. A message
 * that was once sent may arrive at any later step, until its receiver hears of a restart. An
 * election and a write are one step, and a log either has the last confirmed write or lacks it.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define PLEDGE_IS_HELD  1 /* one peer's word is enough only if it holds the starter's pledge */
#define HOLDER_IS_LEVEL 2 /* it takes a pledge only once it has all that its giver had */
#define INHERITED       3 /* a starter is bound by the pledge that its peer holds */
#define RELEASED_FIRST  4 /* a giver is free only once its peer has renounced that pledge */
#define RENOUNCED_STAYS 5 /* a late copy of a pledge that was renounced is not taken */
#define RESTART_VOIDS   6 /* a pledge that is yet to be taken goes with its giver's restart */
#define LIVES_ARE_APART 7 /* nothing from a peer's last life is heard after its successor */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define F 0
#define L 1
#define X 2
#define PLEDGES  3
#define RESTARTS 3

bool voting[3] = true, has[3] = true, old[3];
byte restarts;

byte pledges, bound;   /* how many F has made, and the one that binds it */
byte needs;            /* a bit for each that was made while F had the last write */
byte sent, freed;      /* a bit for each pledge, and each renouncement, that may still arrive */
byte pending, held, renounced;

/* What a starter has been told by each peer, in this life. */
bool heard[9], heardHas[9];
bool knowsL = true;    /* F has heard of L's present life */
bool greeted = true;   /* L has heard of F's present life */
bool answered, answerHas, answerHolds, answerVotes; /* L's answer, on its way to F */
bool toldHolds;

hidden byte i;

#define me _pid
#define bit(n) (1 << (n))
#define third(r) (3 - me - r)
#define mayPair(r) (r != me && voting[me] && voting[r] && (!bound || third(r) != L))

inline pledge(need) { pledges++; bound = pledges; needs = needs | need << bound }

inline restart(back) {
  printf("> %d restarts, on an old disk: %d\n", me, back);
  restarts++; voting[me] = false; old[me] = old[me] || back; has[me] = has[me] && !back;
  for (i : 0 .. 2) { heard[3 * me + i] = false; heardHas[3 * me + i] = false }
  if
  :: me == F -> bound = 0; freed = 0; greeted = false; toldHolds = false;
       answered = false; answerHas = false; answerHolds = false; answerVotes = false
  :: me == L -> sent = 0; pending = 0; held = 0; renounced = 0; knowsL = false
  :: else
  fi
}

inline vote(best) { printf("> %d catches up, and votes\n", me); has[me] = has[me] || best; voting[me] = true; old[me] = false }

#define towards(r) \
  :: d_step { mayPair(r) -> printf("> %d and %d confirm a write\n", me, r); \
       require(has[me] || has[r], forgotten); has[me] = true; has[r] = true; has[third(r)] = false; \
       for (i : 0 .. 8) { heardHas[i] = heardHas[i] && i % 3 != third(r) && i / 3 != third(r) } \
       answerHas = answerHas && third(r) == X } \
  :: d_step { r != me && !voting[me] && !(me == F && r == L) -> heard[3 * me + r] = true; heardHas[3 * me + r] = has[r] }

#define late(n) \
  :: d_step { me == L && sent & bit(n) && n != held && (n > renounced || !with(RENOUNCED_STAYS)) -> \
       printf("> L hears pledge %d\n", n); held = 0; pending = n } \
  :: d_step { me == F && freed & bit(n) && bound && bound <= n -> printf("> F is free\n"); bound = 0 }

active [3] proctype Replica() {
  do
  towards(0) towards(1) towards(2)
  late(1) late(2) late(3)
  :: d_step { restarts < RESTARTS -> restart(false) }
  :: d_step { restarts < RESTARTS && !old[(me + 1) % 3] && !old[(me + 2) % 3] -> restart(true) }
  :: d_step { !voting[me] && heard[3 * me + (me + 1) % 3] && heard[3 * me + (me + 2) % 3] ->
       vote(heardHas[3 * me + (me + 1) % 3] || heardHas[3 * me + (me + 2) % 3]) }
  :: d_step { me == F && !voting[F] && toldHolds -> printf("> takes L's word alone\n"); vote(heardHas[L]) }
  :: d_step { me == F && voting[F] && !bound && pledges < PLEDGES -> printf("> F pledges\n"); pledge(has[F]) }
  :: d_step { me == F && bound && greeted && knowsL -> sent = sent | bit(bound) }
  :: d_step { me == F && !knowsL -> knowsL = true; freed = freed * !with(LIVES_ARE_APART) }
  :: d_step { me == F && bound && !with(RELEASED_FIRST) -> printf("> F hears X, and is free\n"); bound = 0 }
  :: d_step { me == L && pending && voting[L] && (has[L] || !(needs & bit(pending)) || !with(HOLDER_IS_LEVEL)) ->
       printf("> L takes the pledge\n"); held = pending; pending = 0 }
  :: d_step { me == L && (held || pending) -> printf("> L renounces it\n");
       i = (held -> held : pending); renounced = (i > renounced -> i : renounced);
       freed = freed | greeted << renounced; held = 0; pending = 0 }
  :: d_step { me == L && !voting[F] -> printf("> L answers F's greeting\n");
       sent = sent * greeted; pending = pending * (greeted || !with(RESTART_VOIDS)); greeted = true;
       answered = true; answerHas = has[L]; answerHolds = held > 0; answerVotes = voting[L] }
  :: d_step { me == F && !voting[F] && answered && (pledges < PLEDGES || bound || !answerHolds) ->
       heard[L] = true; heardHas[L] = answerHas;
       toldHolds = answerVotes && (answerHolds || !with(PLEDGE_IS_HELD));
       if
       :: answerHolds && !bound && with(INHERITED) -> pledge(0)
       :: else
       fi }
  od
}
