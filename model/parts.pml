/*
 * A matched trade of five shares for seven cents goes on in parts. Each attempt is taken to keep promise 1, which
 * settlement.pml checks: it settles only if both sides have locked the same hash on the same terms. SPLIT may be late,
 * or never heard. Each side may end at any step, and may go back once to any earlier backup.
 * With CHEAT=1 the other side says any least part, and has always locked whatever this one has.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define ONE_LIVE_ATTEMPT      1  /* a part starts only when the last attempt has ended */
#define NO_WHOLE_AFTER_A_PART 2  /* a side that is in parts stays so, whatever it forgets or is told */
#define CUMULATIVE_CASH       3  /* a part pays what brings the cash level with the shares */
#define END_AFTER_OUTCOME     4  /* an expiry or a cancel waits for the live part */
#define SEEK_EVERY_PART       5  /* after a loss it takes parts until the next is not found */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#ifndef CHEAT
#define CHEAT 0
#endif
#define with(rule) (WITHOUT != rule)

#define QUANTITY 5
#define AMOUNT   7
#define WHOLE    QUANTITY  /* in place of a part's number */
#define SIDES    (2 - CHEAT)

mtype = { LOCKED, SETTLED, REFUNDED };  /* 0 is no attempt */
typedef Attempt { mtype state; byte part, shares, cash };
typedef Books { byte said, heard, step, parts, shares };

Attempt live[4];  /* two for each side. With every rule it uses one */
Books books[2], backup[2];
bool hasEnded[2], isLost[2];
byte sharesOf[QUANTITY + 1], delivered, paid;  /* at the roots */

hidden byte from, to;

#define least(a, b) ((a) < (b) -> (a) : (b))
#define most(a, b) ((a) > (b) -> (a) : (b))
#define cashUpTo(shares) (AMOUNT * (shares) / QUANTITY)
#define isIdle(s) (!live[2 * s].state && !live[2 * s + 1].state)
#define isOpen(s) (s < SIDES && !hasEnded[s] && !isLost[s])
#define mayLock(s, a) (isOpen(s) && !live[a].state && books[s].shares < QUANTITY && \
                       (with(ONE_LIVE_ATTEMPT) -> isIdle(s) && a == 2 * s : true))
#define areAlike(a, b) (live[a].part == live[b].part && live[a].shares == live[b].shares && live[a].cash == live[b].cash)

inline copy(into, source) {
  into.said = source.said; into.heard = source.heard; into.step = source.step; into.parts = source.parts; into.shares = source.shares
}

inline clear(a) { live[a].state = 0; live[a].part = 0; live[a].shares = 0; live[a].cash = 0 }

inline lock(s, a) {
  from = (books[s].step -> books[s].shares : 0);
  to = (books[s].step -> least(from + books[s].step, QUANTITY) : QUANTITY);
  printf("> side %d locks from %d to %d\n", s, from, to);
  live[a].state = LOCKED;
  live[a].part = (books[s].step -> books[s].parts : WHOLE);
  live[a].shares = to - from;
  live[a].cash = (with(CUMULATIVE_CASH) -> cashUpTo(to) - cashUpTo(from) : cashUpTo(to - from))
}

inline settle(a) {
  printf("> %d shares settle for %d\n", live[a].shares, live[a].cash);
  live[a].state = SETTLED;
  require(!sharesOf[live[a].part] && delivered + live[a].shares <= QUANTITY, paid_twice);
  sharesOf[live[a].part] = live[a].shares;
  delivered = delivered + live[a].shares;
  paid = paid + live[a].cash;
  require(paid == cashUpTo(delivered), wrong_cash)
}

inline book(s, a) {
  if
  :: live[a].state == SETTLED && isOpen(s) -> books[s].shares = books[s].shares + live[a].shares; books[s].parts++
  :: else -> skip
  fi;
  clear(a)
}

/* It has no record left, and the parents have answered. It never locks again. */
inline seek(s) {
  printf("> side %d seeks what it had settled\n", s);
  books[s].shares = (sharesOf[WHOLE] -> QUANTITY : books[s].shares);
  do
  :: books[s].shares < QUANTITY && sharesOf[books[s].parts] ->
       books[s].shares = books[s].shares + sharesOf[books[s].parts];
       books[s].parts++;
       if
       :: !with(SEEK_EVERY_PART) -> break
       :: else -> skip
       fi
  :: else -> break
  od;
  hasEnded[s] = true
}

#define offers(s, n) \
  :: d_step { isOpen(s) && !books[s].said -> printf("> side %d says SPLIT\n", s); books[s].said = n } \
  :: d_step { isOpen(s) && (CHEAT || books[1 - s].said == n) && !books[s].heard -> books[s].heard = n }

#define attempts(s, a) \
  :: d_step { mayLock(s, a) -> lock(s, a) } \
  :: d_step { live[a].state == LOCKED -> live[a].state = REFUNDED } \
  :: d_step { live[a].state == LOCKED && CHEAT -> settle(a) } \
  :: d_step { live[a].state && live[a].state != LOCKED -> book(s, a) }

#define meet(a, b) \
  :: d_step { live[a].state == LOCKED && live[b].state == LOCKED && areAlike(a, b) -> live[b].state = SETTLED; settle(a) }

#define side(s) \
  offers(s, 1) offers(s, 2) offers(s, 3) attempts(s, 2 * s) attempts(s, 2 * s + 1) \
  :: d_step { isOpen(s) && books[s].said && books[s].heard && !books[s].step && \
              (isIdle(s) || !with(ONE_LIVE_ATTEMPT)) -> printf("> side %d goes on in parts\n", s); \
              books[s].step = most(books[s].said, books[s].heard) } \
  :: d_step { isOpen(s) && books[s].step && !with(NO_WHOLE_AFTER_A_PART) -> printf("> side %d forgets its SPLIT\n", s); \
              books[s].step = 0; books[s].heard = 0 } \
  :: d_step { isOpen(s) && (isIdle(s) || !with(END_AFTER_OUTCOME)) -> printf("> side %d ends\n", s); hasEnded[s] = true } \
  :: d_step { isOpen(s) && isIdle(s) -> copy(backup[s], books[s]) } \
  :: d_step { isOpen(s) -> printf("> side %d goes back\n", s); copy(books[s], backup[s]); isLost[s] = true } \
  :: d_step { isLost[s] && !hasEnded[s] && isIdle(s) -> seek(s) }

#define isTrue(s) (s >= SIDES || hasEnded[s] && books[s].shares == delivered)

active proctype Trade() {
  do
  side(0)
  side(1)
  meet(0, 2) meet(0, 3) meet(1, 2) meet(1, 3)
  :: atomic { timeout -> require(isTrue(0) && isTrue(1), views_differ); break }
  od
}
