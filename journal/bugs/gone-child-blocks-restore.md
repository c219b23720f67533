# A child that is gone can freeze its restored parent for good

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

`excuse` refuses a child that has anything open.

## Cause

That child may have booked an outcome that the backup lacks, and only it can say.

## Fix

A [rebuild](../rebuilding.md) goes on without any child. A custodian or a bank learns that child's settlements from its parent. A root holds only the attempts that the child may have seen settle.

## Test

`RebuildTest.aCustodianDoesWithoutAChildThatHadOpenWork` and `theCashRootHoldsOnlyWhatAGoneBankMayHaveSeen`.
