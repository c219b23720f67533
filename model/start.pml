/*
 * The start of three replicas after a disaster, which keeper.pml takes as one step. Each disk is
 * right, old or empty, and its mark is kept or goes with it. One replica may have stayed up. The
 * keeper's run is whole, cut short or gone, and the keeper is silent for any time.
 *
 * The ledger was covered, and its history is one line of entries, so a log is its length.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define LOSS_IS_SAVED   1 /* a sign of loss outlives a restart */
#define LOSS_IS_SHARED  2 /* every replica saves it before any loads, copies or votes */
#define COUNT_DISKS     3 /* only a whole run makes up for a majority's disks */
#define MARKS_HALT      4 /* nobody votes while no log reaches a mark */
#define VOUCH_YIELDS    5 /* a vouch is refused against a mark, a run or an empty disk */
#define COVERED_RENEWAL 6 /* a covered ledger renews its tag */
#define SIGN_IS_ON_DISK 7 /* the disks that took a run remember it, and not the keeper */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define ALL     3 /* entries were confirmed */
#define RENEWAL 2 /* this one is the tag that the referee holds */

/* Signs of loss. */
#define RELOADED    1
#define UNWITNESSED 2
#define BROKEN_RUN  4
#define GIVEN_UP    8

mtype = { WHOLE, BROKEN, GONE };

byte disk[3], mark[3], signs[3];
bool voting[3], accepted[3];
byte goal[3] = 255;
mtype runIs;
byte kept;
bool keeperAnswers, taken;
byte restarts;
bool begun, ended;

byte right, untraceable; /* how many disks are right, and how many went back with their marks */
bool vouched;

hidden byte i;
byte r;

#define most(a, b) ((a) > (b) -> (a) : (b))
#define best most(disk[0], most(disk[1], disk[2]))
#define latestMark most(mark[0], most(mark[1], mark[2]))
#define isLost(n) (disk[n] == 0 || mark[n] > disk[n])
#define majorityLost (isLost(0) + isLost(1) + isLost(2) >= 2)
#define behind (keeperAnswers && kept > best)

#define me _pid
#define left ((me + 1) % 3)
#define other ((me + 2) % 3)
#define shared(sign) (signs[me] & (sign) && (signs[left] & signs[other] & (sign) || !with(LOSS_IS_SHARED)))
#define starting (begun && !ended && !voting[me] && goal[me] == 255)

#define sign (behind -> (runIs == BROKEN -> BROKEN_RUN : RELOADED) : \
             (majorityLost && runIs != WHOLE && with(COUNT_DISKS) -> UNWITNESSED : 0))
#define marksHalt (latestMark > best && with(MARKS_HALT))

/* StartRule.decide, for a replica that has heard both its peers. */
inline decide() {
  if
  :: voting[left] && voting[other] -> goal[me] = best
  :: else ->
     if
     :: !keeperAnswers -> skip
     :: keeperAnswers && sign && !shared(sign) -> printf("> notes a loss\n"); signs[me] = signs[me] | sign
     :: behind && shared(sign) -> printf("> loads an entry\n"); disk[me] = most(disk[me], best) + 1; taken = true
     :: else ->
        if
        :: !marksHalt || accepted[me] && shared(GIVEN_UP) -> printf("> joins\n"); goal[me] = best
        :: else
        fi
     fi
  fi
}

/* StartRule.whyToHalt, and then the referee's answer. */
inline lead() {
  ended = true;
  i = (with(SIGN_IS_ON_DISK) -> signs[me] : (taken && runIs == BROKEN -> BROKEN_RUN : signs[me]));
  if
  :: i & (GIVEN_UP | BROKEN_RUN | UNWITNESSED) || disk[me] < (with(COVERED_RENEWAL) -> RENEWAL : 1) ->
       printf("> halts, or takes the precautions of a restore\n");
       require(right < 3, stalled)
  :: else ->
       printf("> serves with %d entries\n", disk[me]);
       /* Machines and a keeper that all go back past no tag leave nothing that could show it. */
       require(disk[me] == ALL || disk[me] >= RENEWAL && disk[me] >= latestMark && untraceable > 0 &&
               (runIs != WHOLE || vouched), forgotten)
  fi
}

active [3] proctype Replica() {
  do
  :: d_step { starting -> decide() }
  :: d_step { begun && !ended && (signs[left] | signs[other]) & ~signs[me] ->
       printf("> hears of a loss\n"); signs[me] = signs[me] | signs[left] | signs[other] }
  :: d_step { !ended && goal[me] != 255 && !voting[me] ->
       printf("> copies the best log, and votes\n"); disk[me] = best; voting[me] = true }
  :: d_step { starting && (!with(VOUCH_YIELDS) || !isLost(me) && latestMark <= best && !behind) ->
       printf("> is vouched for\n"); goal[me] = best; vouched = true }
  :: d_step { starting && keeperAnswers && !behind && marksHalt ->
       printf("> is told to give the work up\n"); accepted[me] = true; signs[me] = signs[me] | GIVEN_UP }
  :: d_step { begun && !ended && restarts < 3 ->
       printf("> restarts\n"); restarts++; voting[me] = false; goal[me] = 255;
       signs[me] = signs[me] * with(LOSS_IS_SAVED) }
  :: d_step { begun && !ended && voting[me] &&
              (voting[left] && disk[me] >= disk[left] || voting[other] && disk[me] >= disk[other]) -> lead() }
  od
}

/* Replica 2 may have lagged, and may stay up. */
inline strike(n, held) {
  if
  :: disk[n] = held; mark[n] = held; right++;
     if :: n == 2 -> voting[n] = true :: true fi
  :: select(r : 0 .. held - 1); disk[n] = r;
     if
     :: mark[n] = held
     :: mark[n] = disk[n]; untraceable = untraceable + (disk[n] > 0)
     fi
  fi
}

active proctype Disaster() {
  byte lag;
  atomic {
    select(lag : 1 .. ALL);
    strike(0, ALL); strike(1, ALL); strike(2, lag);
    lag = 0; r = 0;
    if
    :: runIs = WHOLE; kept = ALL
    :: runIs = BROKEN; select(kept : 1 .. ALL)
    :: runIs = GONE
    fi;
    printf("> leaves disks %d %d %d, marks %d %d %d and a run of %d\n",
           disk[0], disk[1], disk[2], mark[0], mark[1], mark[2], kept);
    begun = true
  }
  d_step { printf("> lets the keeper answer\n"); keeperAnswers = true }
  d_step { !ended ->
    printf("> puts the last disks back\n");
    for (i : 0 .. 2) { disk[i] = ALL; signs[i] = 0; accepted[i] = false; voting[i] = false; goal[i] = 255 }
    right = 3 }
}
