# A trade that 0.4.0 had matched settled after the cut-off

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A sale with only a date had matched a purchase with a time, and was released after the upgrade.

## Cause

0.4.0 had stored no day for it.

## Fix

It takes its order's day when the books are read.

## Test

None in the suite, since it needs books that 0.4.0 wrote in this state.
