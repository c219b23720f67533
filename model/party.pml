/* What every party does, in a trade or a one-leg transfer: rule 9. */

typedef Party {
  byte gave;      /* legs paid */
  byte got;       /* legs received, on the right terms */
  bool withdrawn; /* WITHDRAW was sent for the open EXPECT */
  bool cheap;     /* the lock in is on the wrong terms */
  bool expired    /* its client was told that the trade is cancelled or expired */
}
Party parties[2];

#define party(who)  parties[who - 1]
#define AGREED      (TRANSFER == NO -> TRADE : ONE_LEG)
#define LEGS        (TRANSFER == NO -> 2 : 1)
#define locked(who) (hasLock(SECURITIES, who) || hasLock(CASH, who))
#define booked(who) (party(who).gave + party(who).got)

#define mayTry(who) \
  (!party(who).expired && !pastDeadline \
   && (!locked(who) || without(ONE_LIVE_ATTEMPT)) \
   && (booked(who) == 0 || without(NONE_AFTER_SETTLEMENT)))
#define mayExpect(tree, who) \
  (mayTry(who) && !at(tree, who).expect && len(toC) < BACKLOG && !flooded(tree))

/* A party that holds no lock may give up at any time, even with its EXPECT open. */
#define mayExpire(who) (!PROMPT && !party(who).expired && !locked(who) && booked(who) == 0)

inline sendExpect(tree, who) {
  at(tree, who).expect = who;
  send(up(tree, who), EXPECT, 0, AGREED)
}

inline withdraw(tree, who) {
  if
  :: at(tree, who).expect && !party(who).withdrawn ->
       party(who).withdrawn = true;
       send(up(tree, who), WITHDRAW, 0, 0)
  :: else
  fi
}

inline expire(tree, who) { party(who).expired = true; withdraw(tree, who) }

inline sendLock(tree, who, t) {
  lockOut(tree, who, t) = who;
  send(up(tree, who), LOCK, t, AGREED)
}

/* A party books each leg as its parent says, whatever it has told its client. */
inline hearParent(tree, who) {
  receive(down(tree, who));
  if
  :: kind == LOCKED || kind == GONE ->
       requireRecord(at(tree, who).expect);
       at(tree, who).expect = NOBODY;
       party(who).withdrawn = false;
       if
       :: kind == LOCKED -> lockIn(tree, who, cutoff) = who; party(who).cheap = (detail != AGREED)
       :: else
       fi
  :: (kind == SETTLED || kind == REFUNDED) && detail == OUT ->
       requireRecord(lockOut(tree, who, cutoff));
       lockOut(tree, who, cutoff) = NOBODY;
       party(who).gave = party(who).gave + (kind == SETTLED)
  :: (kind == SETTLED || kind == REFUNDED) && detail == IN ->
       requireRecord(lockIn(tree, who, cutoff));
       lockIn(tree, who, cutoff) = NOBODY;
       party(who).got = party(who).got + (kind == SETTLED && !party(who).cheap);
       party(who).cheap = false
  :: kind == SYNCED -> synced(who)
  :: else
  fi;
  if
  :: kind == SETTLED ->
       checkFresh(tree, who, cutoff);
       if
       :: booked(who) == LEGS || EARLY_ANSWER -> acknowledge(cutoff)
       :: else
       fi
  :: else
  fi
}
