/*
 * One pair's channel: set-up in either order, boxes, grants, acknowledgements, resends and epochs.
 *
 * Hops only add delay, so each side has one FIFO path to the other, on which any note may be lost.
 * A hop may also send an old call again. A timer may fire at any time, a few times, and always does
 * when nothing else can happen. An answer that is owed goes after any delay.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define NUMBERS        1  /* a body is taken only if it is the next */
#define CALL_IS_STALE  2  /* a call may be an old one, so only a first one is believed */
#define NEW_EPOCH      3  /* a rebuilt ledger draws a new epoch */
#define BOTH_EPOCHS    4  /* numbers count only if the sender knows the receiver's epoch */
#define KEEP_LAST_BOX  5  /* the last box is kept for a grant, which always brings one */
#define CROSSED_CALLS  6  /* a side that is called keeps the newest boxes that it gave */
#define CALL_AGAIN     7  /* a side that hears nothing ends by calling */
#define OLD_FIRST_CALL 8  /* a side whose old call was believed draws a new epoch */
#define NOT_WRITTEN    9  /* a side that has written to a box believes no call */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#ifndef BODIES
#define BODIES 2
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef REPLAYS
#define REPLAYS 0
#endif
#ifndef REBUILDS
#define REBUILDS 0
#endif
#ifndef EARLY_TIMERS
#define EARLY_TIMERS 0
#endif
/* Whether side 1 takes the other's card at any later step. */
#ifndef LATE_CARD
#define LATE_CARD 0
#endif

/* How often a side must wait for boxes of its own, when its spare ones have run out. */
#ifndef LOANS
#define LOANS 0
#endif

/* The most bodies in a note, and the most boxes that a busy side is given beyond a quiet one's. */
#ifndef WIDE
#define WIDE 1
#endif
#ifndef EXTRA
#define EXTRA 0
#endif

#define FEWEST  4
#define KEPT    8
#define RETRIES 2
/* The boxes that fit beside a body: at least 1. */
#ifndef BESIDE
#define BESIDE 4
#endif
/* Timers that may fire before a body is acknowledged: none without a fault, or each side's stages. */
#define MOST_WAITS (LOSSES + REPLAYS + REBUILDS + EARLY_TIMERS + LATE_CARD -> 2 * (RETRIES + 1) : 0)
#define DOOR 0

mtype = { BODY, GRANT, ASK, CALL };

/* A note gives the boxes from `first` up to `end`, and has `many` bodies. `body` counts a side's since a restart. */
typedef Note { mtype kind; byte address, from, to, received, backlog, first, end, number, body, many }

chan path[2] = [12] of { Note };
chan stock[2] = [32] of { byte };
bool ready[2], calling[2], mustReach[2], owes[2], written[2], rebuilt[2], borrowing[2];
mtype errand[2];
byte oldest[2] = 1, fresh[2] = 1;    /* the boxes that it has granted and are open */
byte epoch[2] = 1, theirs[2];
byte acknowledged[2], sent[2], queued[2], received[2], backlog[2], failures[2];
byte said[2];                        /* bodies in all. Those up to `dropped` a restart has given up */
byte dropped[2], heard[2];
Note lastCall;
byte losses, replays, rebuilds, earlyTimers, loans, waits;

hidden Note out, got;
hidden byte count, many, box, isReplay;

#define me _pid
#define you (1 - _pid)
#define unsent(k) (queued[k] - sent[k])
#define waiting(k) (mustReach[k] || queued[k])
#define wanted (FEWEST + (backlog[me] > EXTRA -> backlog[me] : EXTRA))
#define lacking (wanted - (fresh[me] - oldest[me]))
#define saving (unsent(me) && owes[me] && fresh[me] - oldest[me] >= FEWEST)
#define pressing (fresh[me] - oldest[me] <= 1 || backlog[me] && lacking >= wanted / 2)
#define mayAnswer(k) (!borrowing[k] && owes[k] && len(stock[k]) > 0)
#define still (len(path[0]) + len(path[1]) == 0 && !mayAnswer(0) && !mayAnswer(1) && ready[1] && \
               !borrowing[0] && !borrowing[1])

inline emptyStock() { do :: len(stock[me]) > 0 -> stock[me] ? _ :: len(stock[me]) == 0 -> break od; skip }

inline takeBoxes() { for (box : got.first .. got.end - 1) { stock[me] ! box }; skip }

inline keepNewest(kept) { oldest[me] = (fresh[me] - oldest[me] > kept -> fresh[me] - kept : oldest[me]) }

/* Gives `count` boxes. */
inline post(what) {
  out.kind = what; out.from = epoch[me]; out.to = theirs[me]; out.received = received[me];
  many = (what != BODY -> 0 : (calling[me] -> 1 : (unsent(me) > WIDE -> WIDE : unsent(me)))); out.many = many;
  out.backlog = (unsent(me) - many + WIDE - 1) / WIDE; out.first = fresh[me]; out.end = fresh[me] + count;
  out.number = (what == BODY -> acknowledged[me] + sent[me] : 0);
  out.body = (what == BODY -> said[me] - unsent(me) + 1 : 0);
  stock[me] ? out.address;
  fresh[me] = out.end; owes[me] = 0; written[me] = written[me] || out.address != DOOR;
  require(len(path[you]) < 12, link_full);
  printf("> sends %e to box %d\n", out.kind, out.address);
  path[you] ! out
}

inline advance(answers) {
  do
  :: borrowing[me] -> break
  :: errand[me] == CALL ->
     calling[me] = 1; keepNewest(KEPT); emptyStock(); stock[me] ! DOOR; errand[me] = 0; sent[me] = 0;
     if
     :: !theirs[me] && queued[me] -> count = BESIDE; post(BODY)
     :: else -> count = FEWEST; post(ASK)
     fi
  :: errand[me] == ASK && len(stock[me]) > 0 -> errand[me] = 0; sent[me] = 0; count = FEWEST; post(ASK)
  :: unsent(me) && theirs[me] && len(stock[me]) > with(KEEP_LAST_BOX) ->
     count = (lacking > BESIDE -> BESIDE : (lacking > 0 -> lacking : 0)); post(BODY); sent[me] = sent[me] + many
  :: len(stock[me]) > 0 && (owes[me] && answers || pressing && !saving) ->
     count = (lacking > 0 -> lacking : len(stock[me]) == 1 && with(KEEP_LAST_BOX)); post(GRANT)
  :: true -> break  /* in a d_step the first choice that can be taken is */
  od;
  failures[me] = (waiting(me) -> failures[me] : 0)
}

inline startOver() {
  dropped[me] = said[me]; queued[me] = 0; sent[me] = 0; acknowledged[me] = 0; received[me] = 0
}

inline learnEpoch() {
  if
  :: got.from != theirs[me] && theirs[me] ->
     startOver(); owes[me] = 1;
     if
     :: got.to == epoch[me] && got.received && with(OLD_FIRST_CALL) -> epoch[me]++; mustReach[me] = 1
     :: else
     fi
  :: else
  fi;
  theirs[me] = got.from
}

inline takeBody() {
  owes[me] = owes[me] || got.kind == BODY;
  do
  :: got.many ->
     if
     :: got.number == received[me] || !with(NUMBERS) ->
        /* Only a side that has forgotten the other hears an old call's body again. */
        require(isReplay && rebuilt[me] ||
                got.body > heard[me] && (got.body == heard[me] + 1 || got.body <= dropped[you] + 1), out_of_order);
        heard[me] = (got.body > heard[me] -> got.body : heard[me]); received[me]++
     :: else
     fi;
     got.many--; got.number++; got.body++
  :: else -> break
  od;
  skip
}

inline readNumbers() {
  mustReach[me] = 0;
  count = (got.received > acknowledged[me] -> got.received - acknowledged[me] : 0);
  if
  :: count > 0 && count <= queued[me] ->
     queued[me] = queued[me] - count; sent[me] = (sent[me] > count -> sent[me] - count : 0);
     acknowledged[me] = got.received; failures[me] = 0; waits = 0
  :: else
  fi;
  takeBody()
}

inline receive() {
  if
  :: got.address == DOOR && ready[me] ->
     count = KEPT * with(CROSSED_CALLS); keepNewest(count);
     calling[me] = 0; emptyStock(); takeBoxes();
     if
     :: got.kind == BODY && (!theirs[me] && !(written[me] && with(NOT_WRITTEN)) || !with(CALL_IS_STALE)) ->
        errand[me] = (oldest[me] == fresh[me] -> 0 : ASK); learnEpoch(); takeBody()
     :: else -> errand[me] = ASK
     fi;
     if
     :: me == 1 && replays < REPLAYS && !lastCall.kind ->
        lastCall.kind = got.kind; lastCall.body = got.body - (got.kind == BODY && !got.many); lastCall.from = got.from;
        lastCall.first = got.first; lastCall.end = got.end
     :: else
     fi
  :: got.address >= oldest[me] ->
     oldest[me] = got.address + 1; calling[me] = 0; backlog[me] = got.backlog; takeBoxes();
     owes[me] = owes[me] || got.kind == ASK || got.to != epoch[me];
     learnEpoch();
     if
     :: got.to == epoch[me] || !with(BOTH_EPOCHS) -> readNumbers()
     :: else
     fi
  :: else
  fi;
  advance(false)
}

inline retry() {
  printf("> tries again\n");
  errand[me] = (calling[me] || failures[me] >= RETRIES && with(CALL_AGAIN) -> CALL : ASK);
  failures[me] = (failures[me] < RETRIES -> failures[me] + 1 : RETRIES);
  advance(false)
}

active [2] proctype Side() {
  do
  :: d_step { !ready[me] -> ready[me] = 1; ready[you] = ready[you] || me == 1 || !LATE_CARD }
  :: d_step { ready[me] && said[me] < BODIES ->
       said[me]++; queued[me]++; waits = 0;
       errand[me] = (len(stock[me]) == 0 && oldest[me] == fresh[me] -> CALL : errand[me]);
       advance(false) }
  :: d_step { path[me] ? got; receive() }
  :: d_step { mayAnswer(me) -> advance(true) }
  :: d_step { loans < LOANS && !borrowing[me] -> loans++; borrowing[me] = 1 }
  :: d_step { borrowing[me] -> borrowing[me] = 0; advance(false) }
  :: d_step { waiting(me) && still -> waits++; require(waits <= MOST_WAITS, stalled); retry() }
  :: d_step { waiting(me) && earlyTimers < EARLY_TIMERS -> earlyTimers++; waits = 0; retry() }
  :: d_step { losses < LOSSES && len(path[me]) > 0 ->
       printf("> never gets a note\n"); losses++; waits = 0; path[me] ? got }
  :: d_step { me == 1 && lastCall.kind && replays < REPLAYS ->
       printf("> gets the first call again\n"); replays++; waits = 0;
       got.address = DOOR; got.from = lastCall.from; got.first = lastCall.first; got.end = lastCall.end;
       got.kind = lastCall.kind; got.body = lastCall.body; got.number = 0; got.to = 0; got.many = (got.kind == BODY);
       isReplay = 1; receive(); isReplay = 0 }
  :: d_step { ready[me] && rebuilds < REBUILDS ->
       printf("> is rebuilt\n"); rebuilds++; rebuilt[me] = 1; waits = 0;
       mustReach[me] = mustReach[me] || theirs[me]; errand[me] = CALL; failures[me] = 0;
       epoch[me] = epoch[me] + with(NEW_EPOCH); theirs[me] = 0; written[me] = 0; heard[me] = 0;
       keepNewest(0);
       startOver(); advance(false) }
  :: d_step { still && !waiting(0) && !waiting(1) ->
       require(heard[you] == said[me] || dropped[me] == said[me], forgotten) }
  od
}
