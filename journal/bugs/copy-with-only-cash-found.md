# A copy of a settled trade was not held, if only its cash had been found

## Found by

A tester of rebuilds left it as a lead, from reading the code. A unit test showed it.

## How it showed

After a rebuild, a sale's cash was in suspense and its shares were not. The sale came again with a later deadline, and so under another hash. It was not held as a possible copy, and could have settled a second time.

## Cause

The search for a like settlement went only by the shares.

## Fix

It also goes by the cash, among the settlements that have no shares here (`Traces.withALegOf`).

## Test

`QuarantineTest.aSaleIsHeldAsACopyThoughOnlyItsCashHasBeenFound`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
