# A statement of a lost span was final after a plain restore

## Found by

A tester of the operator's tools, on real processes, before it was released.

## How it showed

Its closing balance changed, though it was final both times.

## Cause

Only a rebuild noted the lost span.

## Fix

So does the confirmation that ends any restore.

## Test

`RebuiltHistoryTest.soDoesOneAfterARestoreThatNeedsNoRebuild`.
