/*
 * One pair's circuit, over the trunk between their institutions.
 *
 * The trunk (mailbox.pml) and the links inside each institution keep parcels in order. One is lost
 * only if its sender is told, some time later. So a circuit sends no acknowledgement, which would show
 * outside which notes are one pair's. After a restart a side says everything again.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define TOLD_OF_LOSS  1  /* a sender that is told of a loss calls */
#define GAP_RESTARTS  2  /* a body is taken only if it is the session's next */
#define HIGHER_WINS   3  /* of two calls that cross, only one is answered */
#define OWN_HALF      4  /* the side that answers draws half of the session */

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
#ifndef REBUILDS
#define REBUILDS 0
#endif
#ifndef EARLY_TIMERS
#define EARLY_TIMERS 0
#endif
/* How often a ledger on the way sends side 1's first call again. */
#ifndef REPLAYS
#define REPLAYS 0
#endif
#define MOST_DRAWS (6 * (LOSSES + REBUILDS + REPLAYS))

mtype = { BODY, CALL, ANSWER };

/* A kind, the session's two halves, a count, and the life of the sender that said it. */
chan path[2] = [16] of { mtype, byte, byte, byte, byte };
bool calling[2], toldOfLoss[2];
byte call[2], answer[2], sent[2], received[2];
byte life[2], heardLife[2];  /* a side's restarts, and the other's as of the bodies that it has */
byte draws, losses, rebuilds, earlyTimers, replays, oldCall, oldAnswer;

hidden mtype kind;
hidden byte gotCall, gotAnswer, count, gotLife;

#define me _pid
#define you (1 - _pid)
#define still (len(path[0]) + len(path[1]) == 0 && !toldOfLoss[0] && !toldOfLoss[1])
#define isOurs (gotCall == call[me] && gotAnswer == answer[me])

inline post(what) {
  require(len(path[you]) < 16, link_full);
  path[you] ! what, call[me], answer[me], sent[me], (what == BODY -> life[me] : 0)
}

inline draw(into) { draws++; require(draws <= MOST_DRAWS, stalled); into = draws * 7 % 31 }

inline startOver() { life[me]++; sent[me] = 0; received[me] = 0; heardLife[me] = 0 }

inline restart() { startOver(); draw(call[me]); answer[me] = 0; calling[me] = 1; post(CALL) }

inline receive() {
  if
  :: kind == CALL && calling[me] && gotCall < call[me] && with(HIGHER_WINS) -> post(CALL)
  :: kind == CALL && !calling[me] && gotCall == call[me] -> post(ANSWER)
  :: kind == CALL ->
     if :: !calling[me] -> startOver() :: else fi;
     calling[me] = 0; call[me] = gotCall;
     if :: with(OWN_HALF) -> draw(answer[me]) :: else fi;
     /* In a session that came twice, its old bodies could be sent again. */
     require(me == 0 || call[me] != oldCall || answer[me] != oldAnswer, out_of_order);
     if :: me == 1 && !oldCall && REPLAYS -> oldCall = gotCall; oldAnswer = answer[me] :: else fi;
     post(ANSWER)
  :: kind == ANSWER && calling[me] && gotCall == call[me] -> calling[me] = 0; answer[me] = gotAnswer
  :: calling[me] || kind == ANSWER && isOurs
  :: kind == BODY && (isOurs && count == received[me] || !with(GAP_RESTARTS)) ->
     require(count == received[me] && (!count || gotLife == heardLife[me]), out_of_order);
     received[me]++; heardLife[me] = gotLife
  :: true -> restart()  /* in a d_step the first choice that can be taken is */
  fi
}

active [2] proctype Side() {
  do
  :: d_step { !calling[me] && sent[me] < BODIES -> post(BODY); sent[me]++ }
  :: d_step { path[me] ? kind, gotCall, gotAnswer, count, gotLife; receive() }
  :: d_step { losses < LOSSES && len(path[you]) > 0 ->
       printf("> has a parcel lost\n"); losses++; path[you] ? _, _, _, _, _; toldOfLoss[me] = 1 }
  :: d_step { toldOfLoss[me] ->
       toldOfLoss[me] = 0; if :: !calling[me] && with(TOLD_OF_LOSS) -> restart() :: else fi }
  :: d_step { calling[me] && still -> post(CALL) }
  :: d_step { calling[me] && earlyTimers < EARLY_TIMERS -> earlyTimers++; post(CALL) }
  :: d_step { rebuilds < REBUILDS -> printf("> is rebuilt\n"); rebuilds++; restart() }
  :: d_step { me == 1 && oldCall && replays < REPLAYS ->
       printf("> gets the first call again\n"); replays++; kind = CALL; gotCall = oldCall; receive() }
  :: d_step { still && !calling[0] && !calling[1] && sent[0] + sent[1] == 2 * BODIES ->
       require(received[me] == BODIES && heardLife[me] == life[you], forgotten) }
  od
}
