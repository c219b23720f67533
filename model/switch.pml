/*
 * A group's switch to other rules, at a logged Stop. Replicas of different rules exchange nothing
 * but the news of that Stop, and the new rules can replay nothing that the old ones wrote.
 * Any replica may miss any step, which covers crashes, pauses and partitions. No disk is lost.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define NO_WORK_AFTER_STOP 1  /* under the old rules, only blank entries follow a Stop */
#define STOP_COMMITS_FIRST 2  /* a replica leaves only for a Stop that is committed */
#define APPLIES_ITS_PART   3  /* one that hears of the Stop first applies what its log has of the way there */
#define DEAF_WHEN_BEHIND   4  /* one that then lacks the Stop takes no more entries under the old rules */
#define KEEPS_BLANKS       5  /* blank entries after the snapshot stay in the log */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#ifndef TERMS
#define TERMS 3
#endif
#define LENGTH 3

/* An entry is 4 * term + kind, in five bits, and a log has its first entry in the lowest. */
#define BLANK 0
#define OLD_WORK 1
#define STOP 2
#define NEW_WORK 3
#define entry(log, i) ((log) >> 5 * (i) & 31)
#define kind(log, i) (entry(log, i) & 3)
#define length(log) (((log) > 0) + ((log) > 31) + ((log) > 1023))
#define prefix(log, n) ((log) & (1 << 5 * (n)) - 1)
#define extends(log, part) (prefix(log, length(part)) == (part))
#define lastTerm(log) ((log) -> entry(log, length(log) - 1) >> 2 : 0)
#define rank(log) (4 * lastTerm(log) + length(log))
#define hasStop(log) (kind(log, 0) == STOP || kind(log, 1) == STOP || kind(log, 2) == STOP)

short log[3];
short committed;
byte term[3], applied[3], newest;
bool leads[3], isNew[3];
bool behind[3];    /* it has heard of a Stop that it lacks, and has written its last snapshot */
hidden byte n;

#define me _pid
#define books(r) prefix(log[r], applied[r])
#define talks(r) (r != me && isNew[r] == isNew[me] && (!behind[r] || !with(DEAF_WHEN_BEHIND)) && !behind[me])
#define mayApply (applied[me] < length(log[me]) && extends(committed, prefix(log[me], applied[me] + 1)))
#define tells(r) (isNew[r] && hasStop(books(r)))

inline elect(voter) {
  newest++;
  printf("> %d is elected for term %d\n", me, newest);
  term[me] = newest; term[voter] = newest; leads[voter] = false; leads[me] = true;
  require(extends(log[me], committed), forgotten)
}

inline write(what) {
  printf("> %d writes an entry of kind %d\n", me, what);
  log[me] = log[me] | (4 * term[me] + what) << 5 * length(log[me])
}

/* A leader of the new rules has no old entry to send, so one that lacks the Stop gets a copy. */
inline send(to) {
  printf("> %d sends %d its log\n", me, to);
  term[to] = term[me]; leads[to] = false;
  if :: !extends(log[to], log[me]) -> log[to] = log[me] :: else fi;
  if :: isNew[me] && !hasStop(books(to)) -> applied[to] = applied[me] :: else fi
}

inline apply() {
  require(kind(log[me], applied[me]) != (isNew[me] -> OLD_WORK : NEW_WORK), other_rules);
  applied[me]++
}

inline leave() {
  printf("> %d switches\n", me);
  n = applied[me];
  do
  :: with(KEEPS_BLANKS) && n < length(log[me]) && kind(log[me], n) == BLANK -> n++
  :: else -> break
  od;
  log[me] = prefix(log[me], n);
  isNew[me] = true; leads[me] = false; behind[me] = false
}

#define towards(r) \
  :: d_step { newest < TERMS && talks(r) && rank(log[r]) <= rank(log[me]) -> elect(r) } \
  :: d_step { leads[me] && talks(r) && term[r] <= term[me] -> send(r) } \
  :: d_step { leads[me] && talks(r) && term[r] == term[me] && lastTerm(log[r]) == term[me] \
              && length(log[r]) > length(committed) -> printf("> %d commits\n", me); committed = log[r] }

#define hasRoom (leads[me] && length(log[me]) < LENGTH)

active [3] proctype Replica() {
  do
  towards(0) towards(1) towards(2)
  :: d_step { hasRoom && lastTerm(log[me]) < term[me] -> write(BLANK) }
  :: d_step { hasRoom && isNew[me] -> write(NEW_WORK) }
  :: d_step { hasRoom && !isNew[me] && !hasStop(log[me]) -> write(STOP) }
  :: d_step { hasRoom && !isNew[me] && (!hasStop(log[me]) || !with(NO_WORK_AFTER_STOP)) -> write(OLD_WORK) }
  :: d_step { mayApply && !behind[me] -> printf("> %d applies an entry\n", me); apply() }
  :: d_step { !isNew[me] && !behind[me] && !hasStop(books(me)) && (tells(0) || tells(1) || tells(2)) ->
       printf("> %d hears of the Stop\n", me);
       do
       :: with(APPLIES_ITS_PART) && mayApply && !hasStop(books(me)) -> apply()
       :: else -> break
       od;
       leads[me] = false;
       behind[me] = !hasStop(books(me)) }
  :: d_step { !isNew[me] && (behind[me] || hasStop(books(me))) -> leave() }
  :: d_step { !with(STOP_COMMITS_FIRST) && !isNew[me] && hasStop(log[me]) -> leave() }
  od
}
