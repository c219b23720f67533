/*
 * Five replicas that restart, with or without their disks, and one fact that a majority must keep.
 * The fact is a log entry or the term of a vote. Replica 0 is the leader or the candidate: it
 * collects the others' word that they hold it, and relies on it once it has two.
 *
 * There is no clock. A message takes effect when it is sent and is used at any later step, or
 * never, which covers every delay, pause and loss.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define NEWS_PASSED_ON 1  /* a restart begins a new round, and a new round causes a recount */
#define NEW_TOKENS     2  /* a recount also voids what is on its way */
#define ONE_ROUND      3  /* only answers of one round count together */
#define THREE_WHO_VOTE 4  /* three answers do only if they come from replicas that vote */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/*
 * So many replicas act. The rest always vote, lack the fact, and have said so in every round, which
 * is the worst that a replica outside the collector's majority can do.
 */
#ifndef ACTIVE
#define ACTIVE 3
#endif

/* Zero sets no limit. */
#ifndef RESTARTS
#define RESTARTS 0
#endif

/* Sets of replicas are bit masks. */
#define ALL 31
#define IDLE (ALL + 1 - (1 << ACTIVE))
#define only(i) (1 << (i))
#define has(set, i) ((set) & only(i))
#define add(set, i) set = set | only(i)
#define remove(set, i) set = set & (ALL - only(i))
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4))

#define me _pid

byte holding = 1, voting = ALL;
byte emptied;             /* lost a disk and do not vote yet: never more than two */
byte known[5] = ALL;      /* the peers whose present incarnation each replica has heard of */
byte answered[5];         /* who told a rejoining replica, in its present round, that they lack the fact */
byte answeredVoting[5];   /* those of them that were voting */
byte current = ALL;       /* those whose present round the collector has answered */
byte onItsWay, counted;   /* words that bear a valid token; words that the collector holds */
bool relied;
byte restarts;
hidden byte i;

inline recount() {
  counted = 0;
  if :: with(NEW_TOKENS) -> onItsWay = 0 :: else fi
}

inline dropAnswers() { answered[me] = 0; answeredVoting[me] = 0 }

inline restart() {
  if :: RESTARTS -> restarts++ :: else fi;
  remove(voting, me);
  remove(current, me);
  for (i : 0 .. ACTIVE - 1) { remove(known[i], me) }
  known[me] = only(me) | IDLE;
  dropAnswers();
  if :: me == 0 -> counted = 0; onItsWay = 0; current = 0 :: else fi
}

inline hearOfRestart(peer) {
  printf("> %d hears that %d has restarted\n", me, peer);
  add(known[me], peer);
  if :: with(ONE_ROUND) -> dropAnswers() :: else fi;
  if
  :: me == 0 ->
     remove(counted, peer);
     remove(onItsWay, peer);
     add(current, peer);
     if :: with(NEWS_PASSED_ON) -> recount() :: else fi
  :: me != 0 && with(NEWS_PASSED_ON) -> remove(current, me)
  :: else
  fi
}

#define mayRestart (!RESTARTS || restarts < RESTARTS)
#define mayAnswer(peer) (peer != me && !has(voting, peer) && !has(holding, peer) && !has(holding, me) \
                         && has(known[me], peer) && has(known[peer], me))
#define heardEnough (size(answered[me] | IDLE) == 4 \
                     || size((with(THREE_WHO_VOTE) -> answeredVoting[me] : answered[me]) | IDLE) >= 3)

#define dealWith(peer) \
  :: d_step { !has(known[me], peer) -> hearOfRestart(peer) } \
  :: d_step { mayAnswer(peer) -> \
       printf("> %d tells %d that it lacks the fact\n", me, peer); \
       add(answered[peer], me); \
       answeredVoting[peer] = answeredVoting[peer] | has(voting, me) } \
  :: d_step { me == 0 && peer != 0 && has(known[0], peer) && !has(current, peer) -> \
       printf("> 0 answers a new round of %d\n", peer); add(current, peer); recount() } \
  :: d_step { me == 0 && has(onItsWay, peer) -> \
       printf("> 0 gets the word of %d\n", peer); remove(onItsWay, peer); add(counted, peer) }

active [ACTIVE] proctype Replica() {
  do
  dealWith(0) dealWith(1) dealWith(2) dealWith(3) dealWith(4)
  :: d_step { mayRestart -> printf("> %d restarts\n", me); restart() }
  :: d_step { mayRestart && size(emptied | only(me)) <= 2 ->
       printf("> %d restarts with an empty disk\n", me);
       add(emptied, me); remove(holding, me); restart() }
  :: d_step { !has(holding, me) ->
       printf("> %d takes the fact\n", me); add(holding, me); dropAnswers() }
  :: d_step { me != 0 && !relied && has(holding, me) && has(current, me) ->
       printf("> %d gives its word\n", me); add(onItsWay, me) }
  :: d_step { me == 0 && !relied && has(holding, 0) && size(counted) >= 2 ->
       printf("> 0 relies on the fact\n"); relied = true; counted = 0; onItsWay = 0 }
  /* An answer that has the fact makes a replica wait until it has taken it. */
  :: d_step { !has(voting, me) && (has(holding, me) || heardEnough) ->
       printf("> %d votes again\n", me); add(voting, me); remove(emptied, me); dropAnswers() }
  :: d_step { me == 0 && relied && size(voting & (ALL - holding)) >= 3 ->
       printf("> three that vote lack the fact\n"); require(false, forgotten) }
  od
}
