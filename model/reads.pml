/*
 * Rule 11 and promise 5. One read, at any ledger, begins after a party was told "settled".
 * It is stale if that ledger books that settlement after answering.
 *
 * A SYNC is not logged, so it may overtake its link. Its reply counts once the child has applied
 * the parent's outbox so far, which is the same as a SYNCED message at the back of the link.
 */

#define UNASKED  0
#define CLIMBING 1
#define ASKING_C 2
#define REPLIED  3
#define ANSWERED 4

byte acknowledged; /* the cut-off of the settlement that a party was told of */
byte readState, readTree, reader, syncAt;

#define tradeLockAtM(t) \
  (lockOut(SECURITIES, ROOT, t) && root(SECURITIES).lockTerms[t - 1] != ONE_LEG)
#define mustAskC \
  (rule(SYNC_REACHES_C) && (tradeLockAtM(1) || tradeLockAtM(2) || tradeLockAtM(CUTOFFS)))
#define mustAskParent(tree, who) \
  (rule(SYNC_WHEN_OPEN) && (hasLock(tree, who) || rule(SYNC_ON_EXPECT) && at(tree, who).expect))

inline acknowledge(t) {
  if
  :: READS && !acknowledged -> acknowledged = t
  :: else
  fi
}

inline checkFresh(tree, who, t) {
  require(readState != ANSWERED || readTree != tree || reader != who || acknowledged != t,
          stale_read)
}

/* Ledger `who` is now up to date: it answers the read, or replies to the child that asked. */
inline synced(who) {
  if
  :: who == reader -> readState = (acknowledged -> ANSWERED : UNASKED)
  :: else ->
       readState = REPLIED;
       if
       :: who == parent(readTree, reader) -> tell(readTree, reader, SYNCED, 0, 0)
       :: else -> tell(readTree, RELAY, SYNCED, 0, 0)
       fi
  fi;
  syncAt = NOBODY
}

#if READS
/* Without SYNC_IS_FRESH, the read joins a SYNC that was sent before the acknowledgement. */
#define begin(tree, who) \
  :: d_step { readState == UNASKED && (acknowledged || without(SYNC_IS_FRESH)) -> \
       readState = CLIMBING; readTree = tree; reader = who; syncAt = who }
#define beginAnywhere(tree) \
  begin(tree, SELLER) begin(tree, BUYER) begin(tree, RELAY) begin(tree, ROOT)

active proctype Read() {
  do
  beginAnywhere(SECURITIES)
  beginAnywhere(CASH)
  :: d_step { readState == CLIMBING ->
       if
       :: syncAt != ROOT && mustAskParent(readTree, syncAt) -> syncAt = parent(readTree, syncAt)
       :: syncAt == ROOT && readTree == SECURITIES && mustAskC -> readState = ASKING_C
       :: else -> synced(syncAt)
       fi }
  :: d_step { readState == ASKING_C -> readState = REPLIED; send(toM, SYNCED, 0, 0) }
  od
}
#endif
