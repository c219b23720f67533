/*
 * A ledger goes back to a backup up to twice, and perhaps twice to the same one. Its desk has a purchase, a twin
 * that may take the same ticket once the purchase has ended, and a move that needs the shares. Any request that
 * was ever sent may arrive again at any time. rebuild.pml is taken as given: a settlement that the books
 * lack is in suspense, and no lock outlives a loss.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define EPOCH_CHECKED  1  /* a request of another epoch is refused */
#define FRESH_EPOCH    2  /* an epoch comes from the clock, and not from the books that went back */
#define OPEN_IS_LOST   3  /* what was open in the backup never locks again */
#define NEEDS_PROOF    4  /* a claim books only legs that are in suspense */
#define CLAIMED_ONCE   5  /* and takes them out */
#define SETTLED_FIRST  6  /* a desk claims only what it was told had settled, or has no outcome */
#define NEW_IS_VETTED  7  /* a new instruction for an unclaimed settlement is refused */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define PURCHASE 0
#define TWIN     1
#define MOVE     2
#define LOSSES   2
#define NEVER    9

mtype = { OPEN, SETTLED, ENDED };  /* 0 is unknown. ENDED is cancelled, refused or lost. */
mtype books[3], backup[3], told[3];
byte sentIn[3] = NEVER;            /* the epoch that each request bears */
byte epoch, backupEpoch, profile, losses;
byte settledBy = NEVER;            /* what the neighbours have booked */
bool inSuspense, isSpoilt[3];      /* a request is spoilt once a loss has come after it */

hidden byte k;

#define bought (books[PURCHASE] == SETTLED || books[TWIN] == SETTLED)
#define awaitsClaim(r) (isSpoilt[r] && told[r] != ENDED && books[r] != SETTLED)

inline arrive(r) {
  printf("> request %d arrives\n", r);
  if
  :: r == MOVE -> books[r] = (bought -> SETTLED : ENDED)
  :: r != MOVE && inSuspense && with(NEW_IS_VETTED) -> books[r] = ENDED
  :: r != MOVE && !(inSuspense && with(NEW_IS_VETTED)) -> books[r] = OPEN; require(!inSuspense, paid_twice)
  fi;
  require(!isSpoilt[r] || books[r] == ENDED, two_histories)
}

inline claim(r) {
  printf("> request %d is claimed\n", r);
  if
  :: r != MOVE && (inSuspense || !with(NEEDS_PROOF)) ->
       require(!bought, paid_twice);
       require(settledBy != NEVER, half_done);
       books[r] = SETTLED; told[r] = SETTLED; inSuspense = !with(CLAIMED_ONCE)
  :: else -> told[r] = ENDED
  fi
}

inline lose() {
  printf("> the books go back\n");
  losses++;
  epoch = (with(FRESH_EPOCH) -> losses : backupEpoch + 1);
  for (k : 0 .. 2) {
    books[k] = (backup[k] == OPEN && with(OPEN_IS_LOST) -> ENDED : backup[k]);
    isSpoilt[k] = sentIn[k] != NEVER
  }
  inSuspense = settledBy != NEVER && !bought
}

/* A careless desk sends the twin before it has claimed the purchase. */
#define mayBeSent(r) (sentIn[r] == NEVER && (r != TWIN || told[PURCHASE] == ENDED || isSpoilt[PURCHASE] && inSuspense))
/* The desk has no outcome for the twin, and so claims it only after the purchase. */
#define mayBeClaimed(r) (profile == epoch && (awaitsClaim(r) && (r != TWIN || !awaitsClaim(PURCHASE)) || \
                         !with(SETTLED_FIRST) && isSpoilt[r] && books[r] != SETTLED && inSuspense))

#define steps(r) \
  :: d_step { mayBeSent(r) -> sentIn[r] = profile; isSpoilt[r] = profile != epoch } \
  :: d_step { sentIn[r] != NEVER && !books[r] && (sentIn[r] == epoch || !with(EPOCH_CHECKED)) -> arrive(r) } \
  :: d_step { books[r] == OPEN -> printf("> request %d is cancelled\n", r); books[r] = ENDED } \
  :: d_step { books[r] == OPEN && settledBy == NEVER -> printf("> request %d settles\n", r); \
       require(told[r] != ENDED, two_histories); books[r] = SETTLED; settledBy = r } \
  :: d_step { !isSpoilt[r] && !told[r] && books[r] && books[r] != OPEN -> told[r] = books[r] } \
  :: d_step { mayBeClaimed(r) -> claim(r); require(r == MOVE || books[r] != SETTLED || settledBy == r, wrong_party) }

active proctype Ledger() {
  do
  steps(PURCHASE)
  steps(TWIN)
  steps(MOVE)
  :: d_step { profile != epoch -> printf("> the desk gets a new profile\n"); profile = epoch }
  :: d_step { losses < LOSSES -> printf("> a backup is taken\n"); backupEpoch = epoch;
       for (k : 0 .. 2) { backup[k] = books[k] } skip }
  :: d_step { losses < LOSSES -> lose() }
  :: atomic { timeout -> require(!inSuspense || WITHOUT, record_left); break }
  od
}
