# A payment that was amended around the upgrade could be paid twice

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A copy of the first version was taken as new, once the outcome was forgotten.

## Cause

A version was known by its deadline, and a settlement time's default deadline now follows the calendar's zone. And 0.4.0 had recorded no versions at all.

## Fix

A version is known by its times in UTC. The outcome of an instruction whose last amendment 0.4.0 took is kept for 32 days, which outlasts any deadline.

After the upgrade a ledger also reads once through the outcomes that it keeps, and keeps the amended ones as long. It reads a page with each new instruction, at most one a millisecond, and forgets nothing until it is through. 
**One that 0.4.0 had already forgotten stays open.** Its reference is free again by that release's rules, so the copy is also a valid new instruction.
The record of actions still shows that the reference was amended, but not its terms. These ways to use that were weighed, and none was built:

| Option | Verdict |
|---|---|
| The ledger reads 32 days of actions itself, as it does outcomes | They lie among the postings, whose old pages may be only in an object store. An entry cannot wait for that |
| The leader reads them, and logs each reference | It is possible. It needs a new kind of entry, every new instruction by name must wait until it is through, and a rightful new use of such a reference is refused |
| Hold every instruction by name for 32 days | It stops the main job |

A desk can protect itself: a cancel uses up its reference for good, even if it finds no instruction. So cancel each amended reference that has ended, before you send old requests again.

## Test

`DatesInZonesTest.aCopyIsKnownByWhatAnEarlierReleaseStoredOfIt` and `AmendmentsTest.oneThatEndedBeforeTheUpgradeIsKeptUntilNoVersionCanAct`. `norDoesTheFirstVersionOfOneThatWasForgottenBeforeTheUpgradeAct` is expected to fail.
