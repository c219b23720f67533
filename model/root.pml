/* The roots M and C: rules 1, 2, 3, 5, 10, 13, 14 and 15. */

bool wanted; /* at C: M holds a buyer's EXPECT */
byte bound;  /* at C: the cut-off that READY bound the EXPECT to */
byte vouched, claimed; /* at C: the cut-off of an attempt after READY that has its MATCHED, or its CLAIM */
byte expectTag; /* at M: the tag of the EXPECT, if it came with a bid */

/* At C: the one bid that it holds for this hash. */
typedef Bid {
  byte until;     /* its cut-off */
  byte mark;      /* its tag */
  bool waits;     /* for a seller's EXPECT */
  bool claimed;
  bool delivered  /* M has matched the shares */
}
Bid held;

#define isBid(tree, when) (tree == CASH && held.until == when)

#define expectsTrade(tree) (at(tree, ROOT).expect && root(tree).expectTerms != ONE_LEG)

inline tellC(news) {
  if
  :: SKIP_WANTED
  :: else -> send(toC, news, 0, 0)
  fi
}

inline endExpect(tree) {
  if
  :: tree == SECURITIES && expectsTrade(tree) && !expectTag && rule(UNWANTED_FOLLOWS) ->
       tellC(UNWANTED)
  :: tree == SECURITIES && expectTag -> expectTag = 0
  :: tree == CASH -> bound = 0
  :: else
  fi;
  at(tree, ROOT).expect = NOBODY;
  root(tree).expectTerms = 0
}

inline forgetReadied(tree, t) {
  vouched = (tree == CASH && vouched == t -> 0 : vouched);
  claimed = (tree == CASH && claimed == t -> 0 : claimed)
}

inline dropExpect(tree) {
  tell(tree, at(tree, ROOT).expect, GONE, 0, 0); forgetReadied(tree, bound); endExpect(tree)
}

inline forgetBid() {
  held.until = 0; held.mark = 0; held.waits = false; held.claimed = false; held.delivered = false
}

inline endLock(tree, outcome, t) {
  tell(tree, lockOut(tree, ROOT, t), outcome, t, OUT);
  if
  :: lockIn(tree, ROOT, t) -> tell(tree, lockIn(tree, ROOT, t), outcome, t, IN)
  :: else
  fi;
  if
  :: isBid(tree, t) -> forgetBid()
  :: else -> forgetReadied(tree, t)
  fi;
  lockOut(tree, ROOT, t) = NOBODY;
  lockIn(tree, ROOT, t) = NOBODY;
  root(tree).lockTerms[t - 1] = 0
}

inline settle(tree, t) { checkFresh(tree, ROOT, t); endLock(tree, SETTLED, t) }

inline onExpect(tree, child) {
  if
  :: at(tree, ROOT).expect == child
  :: !at(tree, ROOT).expect && !busy && !passed(tree, CUTOFFS) ->
       at(tree, ROOT).expect = child;
       root(tree).expectTerms = detail;
       if
       :: tree == SECURITIES && detail != ONE_LEG && !tag -> tellC(WANTED)
       :: tree == SECURITIES && tag -> expectTag = tag
       :: else
       fi
  :: else -> tell(tree, child, GONE, 0, 0)
  fi
}

/* READY has already used up the cut-off of a trade at C. Any other lock uses it up here. */
#define cutoffFits(tree) \
  (tree == CASH && detail != ONE_LEG \
   -> (bound == cutoff || without(READY_BINDS)) \
   : (!root(tree).used[cutoff - 1] || without(REMEMBER_MATCHED)))
#define matches(tree) \
  (at(tree, ROOT).expect && !lockOut(tree, ROOT, cutoff) && cutoffFits(tree) \
   && (root(tree).expectTerms == detail || without(MATCH_TERMS)) \
   && (!passed(tree, cutoff) || without(REFUSE_PAST_CUTOFF)))

/* A bid uses up its cut-off as it arrives, and then waits for a seller. */
#define takesBid \
  (!held.until && !lockOut(CASH, ROOT, cutoff) && !passed(CASH, cutoff) \
   && (!root(CASH).used[cutoff - 1] || without(BID_USES_CUTOFF)))
#define answersReady (!tag || without(NO_BID_WHILE_BOUND) && bound == cutoff)

inline onLock(tree, child) {
  if
  :: lockOut(tree, ROOT, cutoff) == child
  :: !answersReady && takesBid && !busy ->
       lockOut(CASH, ROOT, cutoff) = child;
       root(CASH).lockTerms[cutoff - 1] = detail;
       root(CASH).used[cutoff - 1] = true;
       held.until = cutoff; held.mark = tag; held.waits = true
  :: answersReady && matches(tree) && !busy ->
       lockOut(tree, ROOT, cutoff) = child;
       lockIn(tree, ROOT, cutoff) = at(tree, ROOT).expect;
       root(tree).lockTerms[cutoff - 1] = root(tree).expectTerms;
       root(tree).used[cutoff - 1] = true;
       tell(tree, at(tree, ROOT).expect, LOCKED, cutoff, detail);
       if
       :: tree == SECURITIES && expectsTrade(tree) -> send(toC, MATCHED, cutoff, tagged(0, expectTag))
       :: else
       fi;
       if
       :: rule(MATCH_CONSUMES) -> endExpect(tree)
       :: else
       fi
  :: else ->
       if
       :: rule(REFUND_UNMATCHED) -> tell(tree, child, REFUNDED, cutoff, OUT)
       :: else
       fi
  fi
}

inline decide(t) { send(toM, DECIDED, t, 0); settle(CASH, t) }

inline decideBid() {
  if
  :: held.claimed && (held.delivered || without(WAIT_FOR_MATCHED)) && !passed(CASH, held.until) ->
       cutoff = held.until; decide(cutoff)
  :: else
  fi
}

#define vouches \
  ((held.until == cutoff || without(SAME_CUTOFF)) && (held.mark == tag || without(SAME_TAG)))

inline decideReadied() {
  if
  :: vouched == cutoff && claimed == cutoff && (!passed(CASH, cutoff) || without(CLAIM_BEFORE_CUTOFF)) ->
       decide(cutoff)
  :: else
  fi
}

#define isReadied (bound == cutoff || lockIn(CASH, ROOT, cutoff) && !isBid(CASH, cutoff))

inline onMatched() {
  if
  :: held.until && lockIn(CASH, ROOT, held.until) && vouches -> held.delivered = true; decideBid()
  :: isReadied && !tag -> vouched = cutoff; decideReadied()
  :: else
  fi
}

/* The bidder is refunded later, by a step of its own, just as if no seller had come. */
inline onDecline(tree) {
  if
  :: isBid(tree, cutoff) ->
       tell(CASH, lockIn(CASH, ROOT, cutoff), REFUNDED, cutoff, IN);
       lockIn(CASH, ROOT, cutoff) = NOBODY;
       held.mark = 0; held.claimed = false; held.delivered = false
  :: else -> endLock(tree, REFUNDED, cutoff)
  fi
}

/* C decides every trade. M decides only its own one-leg transfers. */
inline onClaim(tree) {
  if
  :: passed(tree, cutoff) && rule(CLAIM_BEFORE_CUTOFF)
  :: else ->
       if
       :: root(tree).lockTerms[cutoff - 1] == ONE_LEG -> settle(tree, cutoff)
       :: root(tree).lockTerms[cutoff - 1] != ONE_LEG && tree == CASH ->
            if
            :: isBid(tree, cutoff) -> held.claimed = true; decideBid()
            :: else -> claimed = cutoff; decideReadied()
            fi
       :: else
       fi
  fi
}

#define mayDecline(tree, child) \
  (owns(child, lockIn(tree, ROOT, cutoff)) \
   || without(ONLY_RECEIVER_DECLINES) && lockOut(tree, ROOT, cutoff) == child)

inline rootHearsChild(tree, child) {
  if
  :: kind == EXPECT -> onExpect(tree, child)
  :: kind == LOCK -> onLock(tree, child)
  :: kind == WITHDRAW && owns(child, at(tree, ROOT).expect) -> dropExpect(tree)
  :: kind == DECLINE && mayDecline(tree, child) -> onDecline(tree)
  :: kind == CLAIM && owns(child, lockIn(tree, ROOT, cutoff)) -> onClaim(tree)
  :: else
  fi
}

/* A used cut-off is forgotten once it has passed. */
inline advanceClock(tree) { root(tree).used[root(tree).clock] = false; root(tree).clock++ }

#define rootHears(tree, child) hears(tree, ROOT, child, rootHearsChild)

/* M also ends a transfer by its own clock, which may show any time unless all is prompt. */
#define lapsesAtM(t) (!PROMPT && root(SECURITIES).lockTerms[t - 1] == ONE_LEG)

/* Timers are entries of their own, so any message may slip in between a cut-off and its refund. */
#define refundAt(tree, t) \
  :: d_step { lockOut(tree, ROOT, t) \
              && (passed(tree, t) || tree == SECURITIES && (lapsesAtM(t) || without(REFUND_ON_WATERMARK))) -> \
       endLock(tree, REFUNDED, t) }
#define refundAtM(t) refundAt(SECURITIES, t)
#define refundAtC(t) refundAt(CASH, t)

active proctype M() {
  do
  rootHears(SECURITIES, SELLER)
  rootHears(SECURITIES, BUYER)
  rootHears(SECURITIES, RELAY)
  eachCutoff(refundAtM)
  :: d_step { at(SECURITIES, ROOT).expect && passed(SECURITIES, FIRST_DEADLINE) -> dropExpect(SECURITIES) }
  :: d_step { nempty(toM) ->
       receive(toM);
       if
       :: kind == WATERMARK && !passed(SECURITIES, cutoff) -> advanceClock(SECURITIES)
       :: kind == DECIDED && tradeLockAtM(cutoff) -> settle(SECURITIES, cutoff)
       :: kind == SYNCED -> synced(ROOT)
       :: else
       fi }
#if without(WATERMARK_IN_ORDER)
  :: d_step { root(SECURITIES).clock < root(CASH).clock -> advanceClock(SECURITIES) }
#endif
  od
}

/* The quick retry: any unused cut-off, earlier or later, once the last attempt has ended here. */
#define mayOpen(t) \
  ((wanted || SKIP_WANTED) && expectsTrade(CASH) && !bound && !passed(CASH, t) \
   && (!any(at(CASH, ROOT).in) || without(ONE_ATTEMPT_AT_C)) \
   && (!root(CASH).used[t - 1] || without(FRESH_CUTOFF)) \
   && !(SLOW_RETRY && any(root(CASH).used)))
#define openAttempt(t) \
  :: d_step { mayOpen(t) -> \
       bound = t; root(CASH).used[t - 1] = true; wanted = wanted && rule(ONLY_UNWANTED_CLEARS); \
       tell(CASH, at(CASH, ROOT).expect, READY, t, 0) }

#define sellerFitsBid \
  (at(CASH, ROOT).expect && !bound && !passed(CASH, held.until) \
   && root(CASH).expectTerms == root(CASH).lockTerms[held.until - 1])

active proctype C() {
  do
  rootHears(CASH, SELLER)
  rootHears(CASH, BUYER)
  rootHears(CASH, RELAY)
  eachCutoff(openAttempt)
  eachCutoff(refundAtC)
  :: d_step { at(CASH, ROOT).expect && passed(CASH, (bound -> bound : FIRST_DEADLINE)) -> dropExpect(CASH) }
  :: d_step { nempty(toC) ->
       receive(toC);
       if
       :: kind == MATCHED -> onMatched()
       :: else -> wanted = (kind == WANTED)
       fi }
#if BIDS
  :: d_step { held.waits && sellerFitsBid ->
       held.waits = false;
       lockIn(CASH, ROOT, held.until) = at(CASH, ROOT).expect;
       tell(CASH, at(CASH, ROOT).expect, LOCKED, held.until, root(CASH).expectTerms);
       endExpect(CASH) }
  :: d_step { held.until && !lockIn(CASH, ROOT, held.until) ->
       cutoff = held.until; endLock(CASH, REFUNDED, cutoff) }
#endif
  :: d_step { !PROMPT && !passed(CASH, CUTOFFS) ->
       advanceClock(CASH); send(toM, WATERMARK, root(CASH).clock, 0) }
  od
}
