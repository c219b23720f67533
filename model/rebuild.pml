/*
 * One attempt over five ledgers, any of which may go back to an earlier state and be rebuilt from its
 * neighbours. The buyer pays through a bank, and every other branch is one link.
 *
 * Each end of a link has a view of the attempt. An outbox is state, so a message is "this end takes
 * what the other has and it lacks". A wipe shuts a ledger's links, and drops what was on its way.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define PARENT_FIRST     1  /* a hub serves its children only once it has its parent's word */
#define ALL_ANSWER       2  /* C refunds only when all who could have seen a settlement have not */
#define SEALED_ONLY      3  /* only a settlement that bears C's seal counts */
#define NO_CHILDS_REFUND 4  /* a child's word that it saw a refund decides nothing */
#define LOSS_IS_TOLD     5  /* a ledger that lost its memory says so, or answers for its children */
#define HOLD_AT_M        6  /* C exempts an attempt in doubt from its watermark */
#define CLOCK_MOVES_ON   7  /* a rebuilt C settles nothing that it could have decided before */
#define C_SEALS_BOTH     8  /* C's seal names the payer and the receiver */
#define M_SEALS_BOTH     9  /* so does M's, which C keeps with MATCHED */
#define HUB_SEALS_CHILD 10  /* a hub's lock names, under its seal, the child that it came from */
#define NO_OLD_LOCKS    11  /* a rebuilt ledger takes no lock that it may have refused before */
#define WORD_IS_WHOLE   12  /* a rebuilt ledger is sure only once it has booked its parent's outcomes */
#define MATCHED_FIRST   13  /* C settles only what it could tell M of, even after READY */
#define LACK_IS_TOLD    14  /* M tells C that it has answered without a child, and later what that child shows */
#define SHARES_WAIT     15  /* a rebuilt M keeps the buyer's record while the cash awaits a ruling */
#define RULING_IS_TOLD  16  /* C states a trade that is ruled settled, though it has no posting of it */
#define READS_WAIT      17  /* C answers no SYNC of a child while it holds what may be that child's */
#define ENDS_AGREE      18  /* a rebuilt ledger serves only if its balances are its parent's */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define S    1
#define B    2
#define BANK 4
#define M    8
#define C    16

/* The ledgers that are wiped, each once and at any step. */
#ifndef LOST
#define LOST C
#endif
/* How many of them. With fewer than all, every choice is searched. */
#ifndef AT_MOST
#define AT_MOST 5
#endif
/* One that follows the protocol until it is asked for its view, and then says what it likes. */
#ifndef CHEAT
#define CHEAT 0
#endif
/* Whether the attempt may end held, since nobody can know its outcome. */
#ifndef MAY_HOLD
#define MAY_HOLD 0
#endif

/* Whether M may answer C without its children. */
#ifndef EXCUSES
#define EXCUSES 0
#endif
/* Whether a fault may drop a posting from what a parent tells a party. */
#ifndef OMITS
#define OMITS 0
#endif

/* Whether the attempt begins with READY, and not with a bid. */
#ifndef AFTER_READY
#define AFTER_READY 0
#endif

#define NONE     0
#define OPEN     1
#define SETTLED  2
#define REFUNDED 3

/* The links. A party locks on those that lead out. */
#define SHARES_OUT 0  /* M and S */
#define SHARES_IN  1  /* M and B */
#define CASH_OUT   2  /* C and BANK */
#define CLIENT     3  /* BANK and B */
#define CASH_IN    4  /* C and S */
#define ROOTS      5

#define FACTS 16
byte fact[FACTS], kept[FACTS];
#define above(link) fact[2 * (link)]
#define below(link) fact[2 * (link) + 1]
#define matched    fact[10]  /* at M */
#define watermark  fact[11]  /* at M: C's clock has passed the cut-off */
#define late       fact[12]  /* at C */
#define hasClaim   fact[13]
#define hasMatched fact[14]
#define decided    fact[15]
#define owner(f) (f == 1 || f == 9 -> S : (f == 3 || f == 7 -> B : (f == 5 || f == 6 -> BANK : \
                 (f == 0 || f == 2 || f == 10 || f == 11 -> M : C))))

byte uncovered, wiped;  /* sets of ledgers */
byte losses;
bool lostAbove[6], lostBelow[6];  /* that end has yet to hear the other's view */
#define flows(link) (!lostAbove[link] && !lostBelow[link])

/* What a neighbour tells a C that is being rebuilt. */
mtype = { SEALED, UNSEALED, SAW_REFUND, NOT_SEEN, NEVER, UNKNOWN, LACKS_SOME };
mtype word[6];
bool payerKnown;  /* the bank has owned up to the lock */
bool rebuilding, held;

byte told[4];  /* the outcomes that the parties' clients were given, by link. CASH_IN is at 2 */

hidden byte f;

/* A cheat may hurt its own branch. */
#define judged(f) (!(owner((f)) & CHEAT) && !(CHEAT == BANK && (f) == 7))
#define ended(view) ((view) >= SETTLED)
#define serves(who) (who == S -> !lostBelow[SHARES_OUT] && !lostBelow[CASH_IN] \
                               : !lostBelow[SHARES_IN] && !lostBelow[CLIENT])

inline takeOutcome(link, client) {
  require(!told[client] || told[client] == above(link) || !judged(2 * link + 1), half_done);
  below(link) = above(link);
  told[client] = below(link)
}
#define lacksOutcome(link) (flows(link) && ended(above(link)) && !ended(below(link)))
#define lacksLocked(link) (flows(link) && above(link) == OPEN && below(link) == NONE)
#define lacksLock(link) (flows(link) && below(link) == OPEN && above(link) == NONE)

/* Real ledgers go by the cut-off: they refuse any that could have been chosen before the rebuild. */
#define trusts(who) (!(wiped & who) || !with(NO_OLD_LOCKS))

inline refund(link) { above(link) = (above(link) == OPEN -> REFUNDED : above(link)) }

active proctype Trade() {
  do
  :: d_step { serves(B) && !below(CLIENT) && (!AFTER_READY || below(SHARES_IN) == OPEN) ->
       printf("> B locks\n"); below(CLIENT) = OPEN }
  :: d_step { lacksLock(CLIENT) && trusts(BANK) ->
       printf("> the bank locks\n"); above(CLIENT) = OPEN; below(CASH_OUT) = OPEN }
  :: d_step { lacksLock(CLIENT) -> printf("> the bank refuses\n"); above(CLIENT) = REFUNDED }
  :: d_step { lacksLock(CASH_OUT) -> printf("> C takes the bid\n");
       above(CASH_OUT) = (late -> REFUNDED : OPEN);
       above(CASH_IN) = (late -> above(CASH_IN) : OPEN) }
  :: d_step { lacksLocked(CASH_IN) -> printf("> S takes LOCKED\n"); below(CASH_IN) = OPEN }
  :: d_step { serves(S) && (AFTER_READY || below(CASH_IN) == OPEN) && !below(SHARES_OUT) ->
       printf("> S locks\n"); below(SHARES_OUT) = OPEN }
  :: d_step { lacksLock(SHARES_OUT) && !watermark && trusts(M) ->
       printf("> M matches\n"); above(SHARES_OUT) = OPEN; above(SHARES_IN) = OPEN; matched = true }
  :: d_step { lacksLock(SHARES_OUT) -> printf("> M refuses\n"); above(SHARES_OUT) = REFUNDED }
  :: d_step { lacksLocked(SHARES_IN) -> printf("> B takes LOCKED\n"); below(SHARES_IN) = OPEN }
  :: d_step { flows(CASH_IN) && below(SHARES_OUT) && (!AFTER_READY || below(CASH_IN)) && !hasClaim ->
       printf("> C takes CLAIM\n"); hasClaim = true }
  :: d_step { flows(ROOTS) && matched && !hasMatched -> printf("> C takes MATCHED\n"); hasMatched = true }
  :: d_step { !rebuilding && !late && hasClaim && (hasMatched || AFTER_READY && !with(MATCHED_FIRST)) &&
              above(CASH_OUT) == OPEN ->
       printf("> C settles\n"); decided = true; above(CASH_OUT) = SETTLED; above(CASH_IN) = SETTLED }
  :: d_step { !rebuilding && !late -> printf("> C passes the cut-off\n"); late = true; refund(CASH_OUT); refund(CASH_IN) }
  :: d_step { flows(ROOTS) && decided && above(SHARES_OUT) == OPEN ->
       printf("> M takes DECIDED\n"); above(SHARES_OUT) = SETTLED; above(SHARES_IN) = SETTLED }
  :: d_step { !lostBelow[ROOTS] && (flows(ROOTS) || held && !with(HOLD_AT_M)) && late && !decided && !watermark ->
       printf("> M takes the watermark\n"); watermark = true; refund(SHARES_OUT); refund(SHARES_IN) }
  :: d_step { lacksOutcome(CASH_OUT) -> printf("> the bank takes its outcome\n");
       below(CASH_OUT) = above(CASH_OUT);
       above(CLIENT) = (above(CLIENT) == OPEN -> below(CASH_OUT) : above(CLIENT)) }
  :: d_step { lacksOutcome(SHARES_OUT) -> printf("> S books its shares\n"); takeOutcome(SHARES_OUT, 0) }
  :: d_step { lacksOutcome(SHARES_IN) -> printf("> B books its shares\n"); takeOutcome(SHARES_IN, 1) }
  :: d_step { lacksOutcome(CASH_IN) -> printf("> S books its cash\n"); takeOutcome(CASH_IN, 2) }
  :: d_step { lacksOutcome(CLIENT) -> printf("> B books its cash\n"); takeOutcome(CLIENT, 3) }
  od
}

inline keep(who) {
  printf("> the keeper of %d stops\n", who);
  uncovered = uncovered | who;
  losses++;
  for (f : 0 .. FACTS - 1) { kept[f] = (owner(f) == who -> fact[f] : kept[f]) }
  skip
}

inline wipe(who) {
  printf("> %d goes back to what was kept\n", who);
  wiped = wiped | who;
  for (f : 0 .. FACTS - 1) {
    if
    :: owner(f) == who ->
         fact[f] = kept[f];
         kept[f] = 0;
         if
         :: f < 10 && f % 2 -> lostBelow[f / 2] = true
         :: f < 10 && !(f % 2) -> lostAbove[f / 2] = true
         :: else
         fi
    :: else
    fi
  }
  lostBelow[ROOTS] = lostBelow[ROOTS] || who == M;
  lostAbove[ROOTS] = lostAbove[ROOTS] || who == C;
  lostAbove[CLIENT] = lostAbove[CLIENT] && (who != BANK || with(PARENT_FIRST));
  rebuilding = rebuilding || who == C
}

#define disaster(who) \
  :: d_step { ((LOST) & who) && !(uncovered & who) && losses < AT_MOST -> keep(who) } \
  :: d_step { (uncovered & who) && !(wiped & who) -> wipe(who) }

active proctype Disaster() {
  do
  disaster(S) disaster(B) disaster(BANK) disaster(M) disaster(C)
  od
}

/* A child can say that it has not seen a settlement only if it has forgotten nothing. */
#define unsure(link) (with(LOSS_IS_TOLD) && lostBelow[link] && !ended(below(link)))
#define childsWord(link, settled) (below(link) == SETTLED -> settled : (unsure(link) -> UNKNOWN : \
                                  (below(link) == REFUNDED -> SAW_REFUND : NOT_SEEN)))
/* A seal goes one hop, so what a rebuilt hub learns from below bears none. */
#define banksWord (unsure(CASH_OUT) -> childsWord(CLIENT, UNSEALED) : childsWord(CASH_OUT, SEALED))
#define rootUnsure (with(LOSS_IS_TOLD) && lostBelow[ROOTS] && !ended(above(SHARES_OUT)))
#define rootsWord (above(SHARES_OUT) == SETTLED -> SEALED : (rootUnsure -> \
                    (unsure(SHARES_OUT) || unsure(SHARES_IN) -> UNKNOWN : \
                      (below(SHARES_OUT) == SETTLED || below(SHARES_IN) == SETTLED -> UNSEALED : NOT_SEEN)) : \
                    (above(SHARES_OUT) == OPEN -> NOT_SEEN : NEVER)))

#define anyWord(what) (word[CASH_OUT] == what || word[CASH_IN] == what || word[ROOTS] == what)
#define denies(link) (word[link] == NOT_SEEN || word[link] == SAW_REFUND || !word[link] && !with(ALL_ANSWER))
#define surelySettled (decided || anyWord(SEALED) || anyWord(UNSEALED) && !with(SEALED_ONLY))
#define surelyNot (!surelySettled && (above(CASH_OUT) == REFUNDED || word[ROOTS] == NEVER || \
                   denies(CASH_OUT) && denies(CASH_IN) && word[ROOTS] == NOT_SEEN || \
                   anyWord(SAW_REFUND) && !with(NO_CHILDS_REFUND)))
#define asks(link) (rebuilding && !word[link])
#define lie(who, link, what) \
  :: d_step { CHEAT == who && asks(link) -> printf("> %d says %e\n", who, what); word[link] = what }

inline resume() {
  rebuilding = false; held = false; payerKnown = false;
  word[CASH_OUT] = 0; word[CASH_IN] = 0; word[ROOTS] = 0;
  lostAbove[CASH_OUT] = false; lostAbove[CASH_IN] = false; lostAbove[ROOTS] = false
}

active proctype CashRoot() {
  do
  :: d_step { asks(CASH_OUT) -> word[CASH_OUT] = banksWord; payerKnown = below(CASH_OUT) != NONE;
       printf("> the bank says %e\n", word[CASH_OUT]) }
  :: d_step { asks(CASH_IN) -> word[CASH_IN] = childsWord(CASH_IN, SEALED); printf("> S says %e\n", word[CASH_IN]) }
  :: d_step { asks(ROOTS) -> word[ROOTS] = rootsWord; printf("> M says %e\n", word[ROOTS]) }
  :: d_step { EXCUSES && asks(ROOTS) && rootUnsure -> printf("> M answers without its children\n");
       word[ROOTS] = (with(LACK_IS_TOLD) -> LACKS_SOME : NOT_SEEN) }
  :: d_step { word[ROOTS] == LACKS_SOME -> word[ROOTS] = rootsWord; printf("> M now says %e\n", word[ROOTS]) }
  :: d_step { held && !CHEAT && anyWord(UNSEALED) -> printf("> C's operator rules that it settled\n");
       decided = true; hasMatched = hasMatched || with(RULING_IS_TOLD);
       above(CASH_IN) = SETTLED; above(CASH_OUT) = SETTLED;
       resume() }
  lie(BANK, CASH_OUT, NOT_SEEN) lie(BANK, CASH_OUT, UNSEALED) lie(BANK, CASH_OUT, SAW_REFUND)
  lie(S, CASH_IN, NOT_SEEN) lie(S, CASH_IN, UNSEALED) lie(S, CASH_IN, SAW_REFUND)
  :: d_step { rebuilding && surelySettled -> printf("> C finds that it settled\n");
       decided = true; hasMatched = true; late = true; above(CASH_IN) = SETTLED;
       above(CASH_OUT) = (with(C_SEALS_BOTH) || payerKnown || above(CASH_OUT) -> SETTLED : NONE);
       resume() }
  :: d_step { rebuilding && surelyNot -> printf("> C finds that it did not settle\n");
       if
       :: with(CLOCK_MOVES_ON) -> late = true; refund(CASH_OUT); above(CASH_IN) = REFUNDED
       :: else -> above(CASH_IN) = (above(CASH_IN) -> above(CASH_IN) : below(CASH_IN))
       fi;
       resume() }
  /* M must have answered, but a child may be gone. */
  :: d_step { rebuilding && !held && word[ROOTS] && !surelySettled && !surelyNot && with(CLOCK_MOVES_ON) ->
       printf("> C holds the attempt, and serves the rest\n"); held = true; late = true }
  od
}

inline hearParent(link) {
  printf("> takes its parent's word on link %d\n", link);
  below(link) = (above(link) -> above(link) : below(link));
  lostBelow[link] = false
}
#define mayHear(link) (lostBelow[link] && !lostAbove[link])
#define party(link, client) \
  :: d_step { mayHear(link) -> hearParent(link); told[client] = (ended(below(link)) -> below(link) : told[client]) }
#define ownsUp(who, link) (CHEAT != who && below(link))

active proctype Rebuild() {
  do
  party(SHARES_OUT, 0) party(SHARES_IN, 1) party(CASH_IN, 2) party(CLIENT, 3)
  :: d_step { mayHear(CASH_OUT) ->
       hearParent(CASH_OUT);
       if
       :: below(CASH_OUT) && !ended(above(CLIENT)) &&
          (above(CLIENT) || with(HUB_SEALS_CHILD) || ownsUp(B, CLIENT)) -> above(CLIENT) = below(CASH_OUT)
       :: else
       fi;
       /* The parent never had the lock, but the child has seen it end: it is over. */
       above(CLIENT) = (!above(CLIENT) && below(CLIENT) == REFUNDED -> REFUNDED : above(CLIENT));
       lostAbove[CLIENT] = false }
  :: d_step { held && lostBelow[ROOTS] && !above(SHARES_IN) && !with(SHARES_WAIT) ->
       printf("> M ends the buyer's record\n"); above(SHARES_IN) = REFUNDED }
  :: d_step { OMITS && mayHear(CLIENT) && above(CLIENT) == SETTLED && (below(CLIENT) == SETTLED || !with(ENDS_AGREE)) ->
       printf("> B is told of no posting, and serves\n"); lostBelow[CLIENT] = false;
       below(CLIENT) = (below(CLIENT) == OPEN -> REFUNDED : below(CLIENT)) }
  :: d_step { mayHear(ROOTS) ->
       printf("> M takes C's word, and its children's\n");
       if
       :: hasMatched && !above(SHARES_OUT) ->
            matched = true;
            above(SHARES_IN) = OPEN;
            above(SHARES_OUT) = (with(M_SEALS_BOTH) || ownsUp(S, SHARES_OUT) -> OPEN : NONE)
       :: else
       fi;
       above(SHARES_IN) = (!above(SHARES_IN) && below(SHARES_IN) -> OPEN : above(SHARES_IN));
       if
       :: decided && above(SHARES_OUT) && with(WORD_IS_WHOLE) -> above(SHARES_OUT) = SETTLED; above(SHARES_IN) = SETTLED
       :: else
       fi;
       lostBelow[ROOTS] = false; lostAbove[SHARES_OUT] = false; lostAbove[SHARES_IN] = false }
  od
}

#define has(f, view) (judged(f) && fact[f] == view)
#define saw(view) (has(0, view) || has(1, view) || has(2, view) || has(3, view) || has(4, view) || \
                   has(5, view) || has(6, view) || has(7, view) || has(8, view) || has(9, view))
#define wasTold(view) (judged(1) && (told[0] == view || told[2] == view) || \
                       judged(3) && told[1] == view || judged(7) && told[3] == view)
#define mixed ((saw(SETTLED) || wasTold(SETTLED)) && (saw(REFUNDED) || wasTold(REFUNDED)))

/* B's SYNC has been answered by the bank and by C, and all that they had sent has arrived. */
#define judgesReads (!CHEAT && (!WITHOUT || !with(READS_WAIT)))
#define readsFresh (judgesReads && serves(B) && flows(CLIENT) && !lacksOutcome(CLIENT) && !lacksOutcome(CASH_OUT) && \
                    (flows(CASH_OUT) || held && !lostBelow[CASH_OUT] && !with(READS_WAIT)))

active proctype Judge() {
  if
  :: d_step { readsFresh && told[2] == SETTLED && below(CLIENT) != SETTLED -> require(false, stale_read) }
  :: d_step { mixed -> require(false, half_done) }
  :: atomic { timeout && held -> require(MAY_HOLD, stalled) }
  :: atomic { timeout && !held ->
       require(!saw(SETTLED) || !saw(NONE), half_done);
       require(!saw(OPEN), record_left) }
  fi
}
