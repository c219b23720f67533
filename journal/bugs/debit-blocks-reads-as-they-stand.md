# One unplaced debit blocked every read of its asset

## Found by

Reading, when the rebuild was written.

## How it showed

An operator who had to place a debit could not see which account could pay it.

## Cause

Reads as they stand were refused like fresh ones.

## Fix

Balances as they stand are given, marked `in_doubt`, and state no position of a parent. The console's tree and statements are still refused.

## Test

`RebuildReadsTest.aReadAsItStandsIsAnsweredAndMarkedWhileADebitIsUnplaced`, and `RebuildRunbookTest`.
