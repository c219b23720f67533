# A first part skipped its pause

## Found by

A tester's script, `secrets/first-part-skips-pause`.

## How it showed

In the bank's statement, a purchase's first part followed the credit that funded it within 2 s.

## Cause

The allocator forgave the pause whenever a stake shrank to a part, on the ground that no credit had done that. But the credit had brought on the offer.

## Fix

A first part and a reallocation both ask `Pauses.isStillOwed`, which uses the same test as every other pause. It counts any credit since the instruction came. A reallocation used to count from the instruction's latest place in a line, so a detour through an empty account shed the pause.

## Test

`PartialSettlementTest.aFirstPartPausesIfACreditHasComeWhileTheWholeWasShort` and `ReallocationTest.aDetourThroughAnotherEmptyAccountDoesNotShedThePause`.

## Cost

On a busy ledger nearly every short trade's first part now pauses, unless the policy is `off`.
