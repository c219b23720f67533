/*
 * Raft's terms and logs, and the two ways in which a follower learns of a commit with no append to
 * tell it: it counts the disks that hold an entry, or a peer's digest shows the entry applied.
 * Replica 0 is that follower, and does so for any one entry. No disk is lost: rejoin.pml has that.
 *
 * An entry is the term that wrote it. A leader's log only grows, so any part of it may reach a
 * follower at any later step, which covers every delay, repeat and loss.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define LEADER_SYNCS_FIRST 1  /* a leader gives its word only once its own disk holds the entry */
#define OWN_SYNC_FIRST     2  /* a follower counts itself likewise */
#define OWN_TERMS_ENTRY    3  /* a word is only for an entry of the speaker's present term */
#define ONE_TERM           4  /* words count together only if they are for entries of one term */
#define A_MAJORITY         5  /* of five, the leader's word and the follower's own are too few */
#define DIGEST_HAS_TERM    6  /* a digest from a later term commits nothing */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#ifndef SIZE
#define SIZE 3
#endif
#ifndef TERMS
#define TERMS 3
#endif

/* With this every entry is synced as it comes, and only digests commit, so that five fit three terms. */
#ifndef DIGESTS_ONLY
#define DIGESTS_ONLY 0
#endif

#define MAJORITY (SIZE / 2 + 1)

/* A log of up to two entries is the number 8 * first + second, and 0 is no entry. */
#define first(log) ((log) >> 3)
#define second(log) ((log) & 7)
#define length(log) ((first(log) > 0) + (second(log) > 0))
#define prefix(log, n) ((n) == 2 -> (log) : ((n) == 1 -> (log) & 56 : 0))
#define lastTerm(log) (second(log) -> second(log) : first(log))
#define rank(log) (3 * lastTerm(log) + length(log))
#define extends(log, part) (prefix(log, length(part)) == (part))

byte term[5], log[5], disk[5];
bool leads[5];
byte newest;       /* the last term that has had a leader */
byte written[5];   /* the log of each term's leader */
byte watched;      /* the log that ends at the entry in question */
byte words;        /* a bit for each peer whose word for that entry replica 0 holds */
bool applied;      /* by replica 0 */
hidden byte part;

#define me _pid

/* Replicas 1 to 4 are alike, so they may as well first take part in order. */
#define inTurn(r, a, b) (r < 2 || term[r] || term[r - 1] || r - 1 == a || r - 1 == b)

/* Nothing leaves a replica before its term is synced, and its entries are synced with that. */
inline enter(replica, later) {
  term[replica] = later; disk[replica] = log[replica]; leads[replica] = false
}

inline elect(a, b) {
  newest++;
  printf("> %d is elected for term %d\n", me, newest);
  enter(me, newest); enter(a, newest); enter(b, newest);
  leads[me] = true;
  written[newest] = log[me]
}

/* Only replica 0 and the leaders have entries that they have yet to sync. */
inline take(from, n) {
  printf("> %d takes %d entries from the leader of term %d\n", me, n, from);
  part = prefix(written[from], n);
  if :: from > term[me] -> enter(me, from) :: else fi;
  if :: !extends(log[me], part) -> log[me] = part :: else fi;
  if :: me != 0 || DIGESTS_ONLY -> disk[me] = log[me] :: else fi
}

inline write() {
  printf("> %d writes an entry\n", me);
  log[me] = log[me] + (log[me] -> term[me] : 8 * term[me]);
  if :: DIGESTS_ONLY -> disk[me] = log[me] :: else fi;
  written[term[me]] = log[me]
}

inline apply() { printf("> 0 applies the entry\n"); applied = true; words = 0 }

#define votes(voter) (voter < SIZE && voter != me && rank(log[voter]) <= rank(log[me]))
#define voters(a, b) \
  :: d_step { newest < TERMS && (a == b) == (SIZE == 3) && votes(a) && votes(b) \
              && inTurn(me, a, b) && inTurn(a, me, b) && inTurn(b, me, a) -> elect(a, b) }

#define append(from, n) \
  :: d_step { from <= newest && from >= term[me] && length(written[from]) >= n \
              && !(leads[me] && from == term[me]) && inTurn(me, 0, 0) -> take(from, n) }
#define appends(from) append(from, 0) append(from, 1) append(from, 2)

#define isOpen (watched && !applied)
#define own prefix(log[me], length(watched))
#define holds (length(log[me]) >= length(watched) && (own == watched || (me != 0 && !with(ONE_TERM))) \
               && (lastTerm(own) == term[me] || !with(OWN_TERMS_ENTRY)))
#define hasSynced extends(disk[me], own)
#define counted (1 + (words >> 1 & 1) + (words >> 2 & 1) + (words >> 3 & 1) + (words >> 4))

/* A leader commits its own term's entry, and all before it, once a majority have synced that. */
#define has(r) (term[r] == term[me] && extends(disk[r], disk[me]))
#define hasCommitted (leads[me] && lastTerm(disk[me]) == term[me] && extends(disk[me], watched) \
                      && has(0) + has(1) + has(2) + has(3) + has(4) >= MAJORITY)

/* Replica 0 would follow such a leader, and so lose the entry or stop as diverged. */
#define lacks(t) (t <= newest && t > lastTerm(watched) && t >= term[0] && !extends(written[t], watched))

active [SIZE] proctype Replica() {
  do
  voters(0, 0) voters(1, 1) voters(2, 2)
  voters(0, 1) voters(0, 2) voters(0, 3) voters(0, 4) voters(1, 2)
  voters(1, 3) voters(1, 4) voters(2, 3) voters(2, 4) voters(3, 4)
  appends(1) appends(2) appends(3) appends(4)
  :: d_step { leads[me] && length(log[me]) < 2 -> write() }
  :: d_step { leads[me] && length(log[me]) < 2 && !watched -> write(); watched = log[me] }
  :: d_step { disk[me] != log[me] -> printf("> %d syncs\n", me); disk[me] = log[me] }
  :: d_step { disk[me] != log[me] -> printf("> %d loses power\n", me); log[me] = disk[me]; leads[me] = false }
  :: d_step { me != 0 && !DIGESTS_ONLY && isOpen && holds && (hasSynced || !with(LEADER_SYNCS_FIRST)) ->
       printf("> %d gives its word\n", me); words = words | 1 << me }
  :: d_step { me == 0 && isOpen && holds && (hasSynced || !with(OWN_SYNC_FIRST)) &&
              counted >= (with(A_MAJORITY) -> MAJORITY : 2) -> apply() }
  :: d_step { me != 0 && isOpen && hasCommitted && extends(log[0], watched) &&
              (term[me] <= term[0] || !with(DIGEST_HAS_TERM)) ->
       printf("> %d sends its digest\n", me); apply() }
  :: d_step { me == 0 && applied && (lacks(1) || lacks(2) || lacks(3) || lacks(4)) ->
       printf("> a leader lacks the entry\n"); require(false, forgotten) }
  od
}
