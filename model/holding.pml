/*
 * How a parent's three replicas hold a child's bookmark, which bookmark.pml takes as one step.
 * Bookmarks count up. Any message may be lost, and a deposed leader may go on. One replica at
 * a time may restart, and so forget what it held until a leader reminds it.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define MAJORITY_HOLDS 1 /* a leader answers only once a follower of its term holds the answer */
#define RECALL         2 /* a new leader first gathers what a majority hold */
#define RESTART_FORGETS 3 /* a replica that has restarted does not count towards that majority */
#define LEADER_REMINDS 4 /* it counts again once a leader of its term, whose recall is over, has told it all */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define TERMS 3
#define MOST  2

byte term[3], newest;
bool leads[3], recalled[3], forgot[3];
byte held[3]; /* 4 * the term in which it was shared + the bookmark */
byte placed;  /* the last that the child has sent */
byte told;    /* the last that it has been answered with */

#define me _pid
#define third(r) (3 - me - r)
#define most(a, b) ((a) > (b) -> (a) : (b))
#define ready (leads[me] && recalled[me])
#define follows(r) (r != me && term[r] == term[me])

inline answer() {
  printf("> %d answers with %d\n", me, held[me] % 4);
  require(held[me] % 4 >= told, forgotten);
  told = held[me] % 4
}

#define towards(r) \
  :: d_step { r != me && newest < TERMS -> newest++; printf("> %d is elected\n", me); \
       term[me] = newest; term[r] = newest; leads[r] = false; leads[me] = true; recalled[me] = !with(RECALL) } \
  :: d_step { leads[me] && term[r] < term[me] -> term[r] = term[me]; leads[r] = false } \
  :: d_step { leads[me] && !recalled[me] && follows(r) && (!forgot[me] && !forgot[r] || !with(RESTART_FORGETS)) -> \
       held[me] = most(held[me], held[r]); recalled[me] = true } \
  :: d_step { leads[me] && !recalled[me] && follows(r) && follows(third(r)) -> \
       held[me] = most(held[0], most(held[1], held[2])); recalled[me] = true } \
  :: d_step { forgot[me] && follows(r) && (leads[r] && recalled[r] || !with(LEADER_REMINDS)) -> \
       printf("> %d is reminded by %d\n", me, r); held[me] = most(held[me], held[r]); forgot[me] = false } \
  :: atomic { ready && follows(r) -> held[me] = 4 * term[me] + held[me] % 4; held[r] = held[me]; \
       if :: answer() :: true fi }

active [3] proctype Replica() {
  do
  towards(0) towards(1) towards(2)
  :: d_step { ready && placed < MOST -> placed++; held[me] = 4 * term[me] + placed }
  :: d_step { ready && !with(MAJORITY_HOLDS) -> answer() }
  :: d_step { !forgot[0] && !forgot[1] && !forgot[2] ->
       printf("> %d restarts\n", me); forgot[me] = true; held[me] = 0; leads[me] = false;
       term[me] = newest } /* It rejoins at the latest term that a peer has. */
  od
}
