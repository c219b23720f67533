/*
 * A share or two, one dividend, a depository and two institutions of two accounts each. Clocks pass the
 * record time in any order. Shares are transferred and moved on both sides of it, and the depository
 * or the first institution may go back to a backup. rebuild.pml and epoch.pml are taken as given: lost
 * settlements are booked again with their cut-offs, and a desk enters its lost moves anew.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define GATE           1  /* no later cut-off is matched before the record */
#define WATERMARK      2  /* the depository records only once every earlier attempt has ended */
#define SAVE           3  /* a later posting first saves the position */
#define AMEND          4  /* an earlier posting changes a saved position */
#define MOVES_BY_CLOCK 5  /* a move counts as later once its ledger's clock has passed the record time */
#define HEARD_LATE     6  /* a ledger that hears late pays only on its operator's word */
#define ONCE           7  /* proceeds that come again are ignored */
#define NOTICES_FIRST  8  /* a rebuild learns of the action before it books settlements */
#define LOSS_HOLDS     9  /* books from before the record time pay only on their operator's word */
#define SALE_IS_FOUND 10  /* a lost sale of vouchers is booked to income */
#define TOLD_AGAIN    11  /* a link that was cut is sent all again */
#define READ_ASKS     12  /* a read asks the parent while proceeds may be due */
#define SHOWN         13  /* a rebuilt depository takes the action back from its children */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#ifndef TRANSFERS
#define TRANSFERS 2
#endif
#ifndef MOVES
#define MOVES 1
#endif
/* With two, each institution starts with one. */
#ifndef SHARES
#define SHARES 1
#endif
/* Which ledger may go back: A, M or NOBODY. */
#ifndef LOST
#define LOST NOBODY
#endif

#define A 0
#define B 1
#define M 2
#define NOBODY 3
#define UNSAVED 9
#define MOST (TRANSFERS + MOVES + SHARES)

#define ANNOUNCED 1
#define RECORDED  2
#define DUE       3

/* At the depository the two accounts are the institutions' omnibuses. */
typedef Books {
  short balance[2], saved[2];
  byte stage, booked;
  bool hasLater, isHeld, isPaid, credited[2], hasProceeds;
  short vouchers[2], cash, dividend[2], told
};

/* What has happened, in order: a transfer that the depository settled, a move, or a sale. */
mtype = { TRANSFER, MOVE, SALE, NOTICE, PROCEEDS };
typedef Deed { mtype kind; bit ledger, account, isLate };

Books books[3], backup;
Deed deed[MOST];
byte deeds, transfers, moves, backedUp, agentPaid;
bool hasPassed[3], wasRecorded, hasBackup, hasLost, backupWasEarly, asksToSell[2];
short truth[4];                      /* each institution's accounts at the record time */

/* One attempt at a time for each institution: 1 is locked, and 2 is matched. */
byte attempt[2];
bit lockedAccount[2], lockIsLate[2];
chan down[2] = [8] of { mtype, byte };

hidden byte i, j, value, heard;
hidden mtype type;

#define position(who, whose) (books[who].saved[whose] == UNSAVED -> books[who].balance[whose] : books[who].saved[whose])
#define isFree(who, whose) (books[who].balance[whose] > (attempt[who] && lockedAccount[who] == whose))
#define movesLate(who) (books[who].stage >= RECORDED || (hasPassed[who] && with(MOVES_BY_CLOCK)))

inline post(who, whose, units, late) {
  if
  :: books[who].stage && late && books[who].saved[whose] == UNSAVED && with(SAVE) ->
     books[who].saved[whose] = books[who].balance[whose]
  :: books[who].stage && !late && books[who].saved[whose] != UNSAVED && with(AMEND) ->
     books[who].saved[whose] = books[who].saved[whose] + units
  :: else
  fi;
  books[who].hasLater = books[who].hasLater || late;
  books[who].balance[whose] = books[who].balance[whose] + units
}

inline hear(who, news) {
  books[who].isHeld = books[who].isHeld || (!books[who].stage && news && books[who].hasLater && with(HEARD_LATE));
  books[who].stage = (news > books[who].stage -> news : books[who].stage)
}

/* Books deed d at ledger who. A buyer takes the share into its first account. */
inline book(who, d) {
  if
  :: deed[d].kind == TRANSFER && who == M ->
     post(M, deed[d].ledger, -1, deed[d].isLate);
     post(M, 1 - deed[d].ledger, 1, deed[d].isLate)
  :: deed[d].kind == TRANSFER && who == deed[d].ledger ->
     post(who, deed[d].account, -1, deed[d].isLate);
     attempt[who] = 0
  :: deed[d].kind == TRANSFER && who == 1 - deed[d].ledger -> post(who, 0, 1, deed[d].isLate)
  :: deed[d].kind == MOVE && who == deed[d].ledger ->
     post(who, deed[d].account, -1, movesLate(who));
     post(who, 1 - deed[d].account, 1, movesLate(who))
  :: deed[d].kind == SALE && who == M -> books[M].vouchers[deed[d].ledger]--
  :: deed[d].kind == SALE && who == deed[d].ledger ->
     books[who].vouchers[0]--;             /* Below zero, it waits in suspense. */
     books[who].cash++;
     asksToSell[who] = false
  :: else
  fi;
  books[who].booked = books[who].booked | 1 << d
}

inline record(what, who, whose, late) {
  deed[deeds].kind = what;
  deed[deeds].ledger = who;
  deed[deeds].account = whose;
  deed[deeds].isLate = late;
  deeds++
}

inline advance(news) {
  books[M].stage = news;
  down[A]!NOTICE, news;
  down[B]!NOTICE, news
}

inline tellAgain(who) {
  if
  :: books[M].stage && with(TOLD_AGAIN) ->
     down[who]!NOTICE, books[M].stage;
     if
     :: books[M].credited[who] -> down[who]!PROCEEDS, position(M, who)
     :: else
     fi
  :: else
  fi
}

inline take(who) {
  down[who]?type, value;
  if
  :: type == NOTICE -> hear(who, value)
  :: type == PROCEEDS && (!books[who].hasProceeds || !with(ONCE)) ->
     books[who].hasProceeds = true;
     books[who].told = value;
     books[who].vouchers[0] = books[who].vouchers[0] + value;
     require(books[who].vouchers[0] + books[who].cash <= SHARES, paid_twice)
  :: type == TRANSFER -> book(who, value)
  :: else
  fi
}

inline copy(from, to) {
  for (i : 0 .. 1) {
    to.balance[i] = from.balance[i];
    to.saved[i] = from.saved[i];
    to.credited[i] = from.credited[i];
    to.vouchers[i] = from.vouchers[i];
    to.dividend[i] = from.dividend[i]
  }
  to.stage = from.stage;
  to.booked = from.booked;
  to.hasLater = from.hasLater;
  to.isHeld = from.isHeld;
  to.isPaid = from.isPaid;
  to.hasProceeds = from.hasProceeds;
  to.cash = from.cash;
  to.told = from.told
}

/* What the parent or the children show of the action. */
#define shown (LOST == A -> books[M].stage : (!with(SHOWN) -> 0 : \
               (books[A].stage > books[B].stage -> books[A].stage : books[B].stage)))

inline rebuild() {
  heard = shown;
  copy(backup, books[LOST]);
  if
  :: with(NOTICES_FIRST) -> hear(LOST, heard)
  :: else
  fi;
  j = 0;
  do
  :: j < deeds && !(books[LOST].booked & 1 << j) && (deed[j].kind != SALE || with(SALE_IS_FOUND)) ->
     book(LOST, j);
     j++
  :: j < deeds && ((books[LOST].booked & 1 << j) || (deed[j].kind == SALE && !with(SALE_IS_FOUND))) -> j++
  :: else -> break
  od;
  if
  :: !with(NOTICES_FIRST) && heard > books[LOST].stage -> books[LOST].stage = heard
  :: else
  fi;
  books[LOST].isHeld = books[LOST].isHeld || (LOST == A && backupWasEarly && with(LOSS_HOLDS));
  /* A cut keeps only the outcomes that a child still lacks. */
  for (i : A .. B) {
    if
    :: LOST == M || i == A ->
       j = len(down[i]);
       do
       :: j > 0 ->
          down[i]?type, value;
          if
          :: type == TRANSFER && LOST == M -> down[i]!type, value
          :: else
          fi;
          j--
       :: else -> break
       od;
       asksToSell[i] = asksToSell[i] && LOST == M;
       attempt[i] = (attempt[i] == 3 && LOST == M -> 3 : 0);
       tellAgain(i)
    :: else
    fi
  }
}

inline institution(who) {
  if
  :: d_step { len(down[who]) > 0 -> take(who) }
  :: d_step { !hasPassed[who] -> hasPassed[who] = true }
  :: atomic {
       transfers < TRANSFERS && !attempt[who] && books[who].balance[0] + books[who].balance[1] > 0 ->
       transfers++;
       attempt[who] = 1;
       lockedAccount[who] = (books[who].balance[1] > 0);
       if
       :: !hasPassed[who] -> lockIsLate[who] = false
       :: lockIsLate[who] = true
       fi
     }
  :: d_step {
       moves < MOVES && (isFree(who, 0) || isFree(who, 1)) ->
       moves++;
       j = isFree(who, 1);
       record(MOVE, who, j, false);
       if
       :: !hasPassed[who] && books[who].stage < RECORDED ->
          truth[2 * who + j]--;
          truth[2 * who + 1 - j]++
       :: else
       fi;
       book(who, deeds - 1)
     }
  /* The depository's part in its attempt. */
  :: d_step {
       attempt[who] == 1 ->
       attempt[who] = ((lockIsLate[who] -> books[M].stage != ANNOUNCED || !with(GATE) : !hasPassed[M])
                     && (books[M].stage || !lockIsLate[who] || hasLost) -> 2 : 0)
     }
  :: d_step { attempt[who] == 2 -> attempt[who] = 0 }
  :: d_step {
       attempt[who] == 2 ->
       attempt[who] = 3;
       record(TRANSFER, who, lockedAccount[who], lockIsLate[who]);
       if
       :: !wasRecorded ->
          truth[2 * who + lockedAccount[who]]--;
          truth[2 * (1 - who)]++
       :: else
       fi;
       book(M, deeds - 1);
       down[A]!TRANSFER, deeds - 1;
       down[B]!TRANSFER, deeds - 1
     }
  :: d_step {
       books[M].stage == DUE && !books[M].credited[who] && !books[M].isHeld ->
       require(position(M, who) >= 0, overdrawn);
       books[M].credited[who] = true;
       books[M].vouchers[who] = books[M].vouchers[who] + position(M, who);
       down[who]!PROCEEDS, position(M, who)
     }
  /* The sale of vouchers is a trade, so it is whole. */
  :: d_step {
       books[who].vouchers[0] > 0 && !asksToSell[who] && books[M].vouchers[who] > 0 ->
       asksToSell[who] = true;
       agentPaid++;
       require(agentPaid <= SHARES, paid_twice);
       record(SALE, who, 0, false);
       book(M, deeds - 1);
       down[who]!TRANSFER, deeds - 1
     }
  /* An operator knows on which side of the record time each move fell. */
  :: d_step {
       books[who].isHeld && books[who].hasProceeds ->
       books[who].saved[0] = truth[2 * who];
       books[who].saved[1] = truth[2 * who + 1];
       books[who].isHeld = false
     }
  :: d_step {
       books[who].hasProceeds && !books[who].isPaid && !books[who].isHeld && books[who].cash >= books[who].told ->
       books[who].isPaid = true;
       require(position(who, 0) == truth[2 * who] && position(who, 1) == truth[2 * who + 1], wrong_party);
       books[who].dividend[0] = position(who, 0);
       books[who].dividend[1] = position(who, 1)
     }
  fi
}

/* A read of a ledger that knows the action, once its parent has shown it paid. A SYNC empties the link. */
#define wouldBeStale(who) (books[M].credited[who] && books[who].stage && !books[who].hasProceeds \
                         && !(with(READ_ASKS) && len(down[who]) > 0))

active proctype Network() {
  d_step {
    for (i : A .. M) {
      books[i].saved[0] = UNSAVED;
      books[i].saved[1] = UNSAVED
    }
    books[A].balance[0] = 1;
    books[M].balance[A] = 1;
    truth[0] = 1;
    books[B].balance[0] = SHARES - 1;
    books[M].balance[B] = SHARES - 1;
    truth[2] = SHARES - 1
  }
  do
  :: institution(A)
  :: institution(B)
  /* The record time is further off than any cut-off that has been matched. */
  :: d_step { !books[M].stage && !hasPassed[M] && !wasRecorded && !hasLost -> advance(ANNOUNCED) }
  /* For the depository, that is the cash root's watermark. It ends the earlier attempts. */
  :: d_step {
       !hasPassed[M] && books[M].stage ->
       hasPassed[M] = true;
       for (i : A .. B) { attempt[i] = (attempt[i] == 2 && !lockIsLate[i] -> 0 : attempt[i]) }
       skip
     }
  :: d_step {
       books[M].stage == ANNOUNCED && (hasPassed[M] || !with(WATERMARK)) ->
       wasRecorded = true;
       advance(RECORDED)
     }
  :: d_step { books[M].stage == RECORDED -> advance(DUE) }
  :: d_step {
       LOST == NOBODY && (wouldBeStale(A) || wouldBeStale(B)) -> require(false, stale_read)
     }
#if LOST != NOBODY
  :: d_step {
       !hasBackup ->
       hasBackup = true;
       backupWasEarly = !hasPassed[LOST];
       copy(books[LOST], backup)
     }
  :: d_step { hasBackup && !hasLost -> hasLost = true; rebuild(); skip }
#endif
  :: timeout -> break
  od;
  /* An announcement that every ledger has lost is simply not there. */
  require(books[A].isPaid && books[B].isPaid && agentPaid == SHARES
          || !(books[A].stage || books[B].stage || books[M].stage), stalled)
}
