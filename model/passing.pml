/*
 * A leader sends its log once. To a spare or a keeper, the receiver, it sends only an append's head,
 * by way of a follower, the carrier, which fills in the entries from its own log.
 *
 * Whatever the receiver answers for must be the leader's log, so that every other model may treat a
 * carrier as the network. A head may reach the carrier at any later step, any number of times.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define LAST_IS_HELD 1 /* a carrier fills in only if it has the head's last entry, of that very term */
#define LEADERS_TERM 2 /* what it passes on bears the leader's term, and not its own */
#define TAKES_BACK   3 /* a leader that gives up its carrier sends again what has had no answer */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define MOST 3
#ifndef TERMS
#define TERMS 3
#endif

/* An entry is two bits, which give its term. */
#define entry(log, n) ((n) == 0 -> 0 : ((log) >> 2 * ((n) - 1)) & 3)
#define prefix(log, n) ((log) & ((1 << 2 * (n)) - 1))
#define length(log) ((log) > 15 -> 3 : ((log) > 3 -> 2 : (log) > 0))

/* By term. A deposed leader's heads are still on their way. */
byte log[TERMS + 1];
byte heads[TERMS + 1]; /* a bit for each last entry that it has sent a head for */
byte first[TERMS + 1]; /* two bits for each of those: the entry before its first */

/* Of the present leader. */
byte term = 1, sent, held;
bool direct;

byte carrierLog, carrierTerm;
bool carrierLost;
byte receiverLog, receiverTerm;

hidden byte from, as;

/* The receiver takes an append as any follower does, and answers the leader of its term. */
inline receive(t, source, previous, last) {
  if
  :: t >= receiverTerm && entry(receiverLog, previous) == entry(source, previous) ->
       receiverTerm = t;
       receiverLog = (prefix(receiverLog, last) == prefix(source, last) -> receiverLog : prefix(source, last));
       require(prefix(receiverLog, last) == prefix(log[t], last), two_histories);
       held = (t == term && last > held -> last : held)
  :: else
  fi
}

#define mayFill(t, n) (t <= term && (heads[t] >> n & 1) && !carrierLost && length(carrierLog) >= n && \
                       (entry(carrierLog, n) == entry(log[t], n) || !with(LAST_IS_HELD)))
#define fill(t, n) \
  :: d_step { mayFill(t, n) -> printf("> passes on term %d's entries up to %d\n", t, n); \
       from = first[t] >> 2 * (n - 1) & 3; as = (with(LEADERS_TERM) || carrierTerm < t -> t : carrierTerm); \
       receive(as, carrierLog, from, n) }

#define follow(t, n) \
  :: d_step { t <= term && t >= carrierTerm && n <= length(log[t]) && !carrierLost && \
              (t > carrierTerm || prefix(carrierLog, n) != prefix(log[t], n)) -> \
       printf("> follows term %d up to %d\n", t, n); carrierTerm = t; \
       carrierLog = (prefix(carrierLog, n) == prefix(log[t], n) -> carrierLog : prefix(log[t], n)) }

#define elect(t, n) \
  :: d_step { term < TERMS && t <= term && n <= length(log[t]) -> \
       printf("> elects a leader with %d entries of term %d's\n", n, t); \
       term++; log[term] = prefix(log[t], n); sent = 0; held = 0; direct = false }

#define eachLength(step, t) step(t, 1) step(t, 2) step(t, 3)

active proctype Group() {
  do
  :: d_step { length(log[term]) < MOST -> log[term] = log[term] | term << 2 * length(log[term]) }
  :: d_step { !direct && sent < length(log[term]) ->
       from = length(log[term]);
       printf("> sends a head for the entries after %d, up to %d\n", sent, from);
       heads[term] = heads[term] | 1 << from;
       first[term] = first[term] | sent << 2 * (from - 1);
       sent = from }
  :: d_step { direct && sent < length(log[term]) ->
       printf("> sends the entries after %d directly\n", sent);
       from = sent; sent = length(log[term]); receive(term, log[term], from, sent) }
  :: d_step { !direct -> printf("> gives up its carrier\n");
       direct = true; sent = (with(TAKES_BACK) -> held : sent) }
  :: d_step { !carrierLost -> printf("> loses its carrier\n"); carrierLost = true }
  :: d_step { carrierLog -> printf("> gives its carrier an old disk\n");
       carrierLog = prefix(carrierLog, length(carrierLog) - 1) }
  :: d_step { direct && sent == length(log[term]) -> require(held == sent, stalled) }
  eachLength(fill, 1) eachLength(fill, 2)
  follow(1, 0) follow(2, 0) eachLength(follow, 1) eachLength(follow, 2)
  elect(1, 0) elect(1, 1) elect(1, 2)
#if TERMS > 2
  eachLength(fill, 3) follow(3, 0) eachLength(follow, 3) elect(2, 0) elect(2, 1) elect(2, 2)
#endif
  od
}
