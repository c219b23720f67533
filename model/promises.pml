/* What every search checks. Fresh reads are checked in reads.pml. */

#define seller party(SELLER)
#define buyer  party(BUYER)
#define honest (!among(CAST, CHEATER))

#define clear(tree) \
  (!hasRecord(tree, SELLER) && !hasRecord(tree, BUYER) \
   && !hasRecord(tree, RELAY) && !hasRecord(tree, ROOT))
#define nothingLeft (clear(SECURITIES) && clear(CASH) && !wanted)

#if TRANSFER == NO
#define nobodyLoses (seller.gave <= seller.got && buyer.gave <= buyer.got)
#define legsAgree   (seller.gave == buyer.got && buyer.gave == seller.got && seller.gave == buyer.gave)
#else
#define nobodyLoses (seller.gave <= buyer.got)
#define legsAgree   (seller.gave == buyer.got)
#endif

/* "Expired" is final. A cheater can still hand such a party a leg, but never take one. */
#define staysExpired(p) (!p.expired || p.gave == 0 && (p.got == 0 || !honest))

#define everyCutoffUsed \
  (root(CASH).used[0] && root(CASH).used[1] && root(CASH).used[CUTOFFS - 1])

#define safe \
  (nobodyLoses && (legsAgree || !honest) && seller.gave <= 1 && buyer.gave <= 1 \
   && staysExpired(seller) && staysExpired(buyer))

#if LIVELOCK
/* Matches a run that passes the deadline and then keeps some record for ever, moving or not. */
never {
  do
  :: true
  :: pastDeadline && !nothingLeft -> break
  od;
accept:
  do
  :: !nothingLeft
  od
}
#else
active proctype Judge() {
  if
  /* Legs are booked one ledger at a time, so they are compared when no message is in flight. */
  :: d_step { atRest && !safe ->
       require(nobodyLoses && (legsAgree || !honest), half_done);
       require(seller.gave <= 1 && buyer.gave <= 1, paid_twice);
       require(false, moved_after_expiry) }
  /* Nobody can take another step. */
  :: atomic { timeout ->
       if
       :: PROMPT -> require(seller.got || everyCutoffUsed, stalled)
       :: else -> require(nothingLeft, record_left)
       fi }
  fi
}
#endif
