# A rebuilt buyer lost its match with another id

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

Purchase B had matched sale A. Sent again after a rebuild, it stayed unmatched.

## Cause

The buyer had lost the reason why those two ids could match.

## Fix

A ticket that names its taker is taken whatever the ids.

## Test

Only the tester's script, on real processes.
