/*
 * A ticket's taker tells its issuer a settlement date, with no answer.
 *
 * The taker states a date, cancels, or states another, and repeats its last word for ever. The
 * issuer's door opens late, and a rebuilt hub loses it. A hop may drop any note, or send an old one
 * again. The issuer must never go back to an older word, and must end with the last.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define TIMES    1  /* a word counts only if it is later than the last one heard */
#define REPEATS  2  /* the taker repeats its last word */
#define RETRACTS 3  /* a cancel is a word too */
#define REOPENS  4  /* a door that was lost is opened again */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

#define WORDS 4
#define NONE  0

byte dates[WORDS + 1], said, heard, stated, faults = 3;
bool open, opened, repeated;
chan path = [2] of { byte };

active proctype Notes() {
  byte word;
  do
  :: atomic { said < WORDS && nfull(path) && stated == NONE ->
       said++; stated = said; dates[said] = stated; path!said; repeated = false }
  :: atomic { said < WORDS && nfull(path) && stated != NONE ->
       stated = NONE;
       if
       :: with(RETRACTS) -> said++; path!said; repeated = false
       :: else
       fi }
  :: atomic { !open && (!opened || with(REOPENS)) -> open = true; opened = true; repeated = false }
  :: atomic { !repeated && nfull(path) ->
       repeated = true;
       if
       :: with(REPEATS) && said > 0 -> path!said
       :: else
       fi }
  :: atomic { path?word ->
       if
       :: open && (word > heard || !with(TIMES)) -> require(word >= heard, out_of_order); heard = word
       :: else
       fi }
  :: atomic { faults > 0 && nempty(path) -> faults--; path?_; repeated = false }
  :: atomic { faults > 0 && open -> faults--; open = false }
  :: atomic { faults > 0 && said > 1 && nfull(path) -> faults--; path!said - 1 }
  :: atomic { empty(path) && repeated && (open || (opened && !with(REOPENS))) ->
       require(dates[heard] == stated, views_differ) }
  od
}
