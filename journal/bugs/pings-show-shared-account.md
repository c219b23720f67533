# PINGs showed which trades shared an account

## Found by

A check of the fixes to liens and memory, from reading. No release had it.

## How it showed

A funded sale with a priority went unanswered in a stall. If a short sale waited on the same account, its ledger pinged for as long as the stall lasted. If that sale was on another account, it stopped after 1.75 s.

## Cause

Renewing a lien also pinged, and a sale that starts as it arrives has a lien only if its account is contested.

## Fix

`StallWatch` follows every unanswered party with a priority on its own timer, lien or no lien. Renewing a lien only reads. The timers are rounded to 25 ms, where any earlier command used to set them off.

## Test

`AbsenceTest.pingsDoNotShowWhetherASaleSharesItsAccountWithOneThatIsShort` compares every message and its millisecond.

## Cost

More PINGs in a stall: four a second, while any trade with a priority is unanswered.
