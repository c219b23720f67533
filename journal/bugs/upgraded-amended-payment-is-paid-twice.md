# A payment that was amended around the upgrade could be paid twice

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A copy of the first version was taken as new, once the outcome was forgotten.

## Cause

A version was known by its deadline, and a settlement time's default deadline now follows the calendar's zone. And 0.4.0 had recorded no versions at all.

## Fix

A version is known by its times in UTC. The outcome of an instruction whose last amendment 0.4.0 took is kept for 32 days, which outlasts any deadline.

After the upgrade a ledger also reads once through the outcomes that it keeps, and keeps the amended ones as long. It reads a page with each new instruction, at most one a millisecond, and forgets nothing until it is through. Nothing is left of one that 0.4.0 had already forgotten.
**That stays open, and has no fix.** Its reference is free again by the rules, so the copy is also a valid new instruction, and the books hold nothing that tells the two apart.

## Test

`DatesInZonesTest.aCopyIsKnownByWhatAnEarlierReleaseStoredOfIt` and `AmendmentsTest.oneThatEndedBeforeTheUpgradeIsKeptUntilNoVersionCanAct`. `norDoesTheFirstVersionOfOneThatWasForgottenBeforeTheUpgradeAct` is expected to fail.
