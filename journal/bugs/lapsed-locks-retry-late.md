# Locks that lapsed together were retried up to ten seconds later

## Found by

A reading of the code against the protocol's page, which promises retries at most four seconds apart.

## How it showed

Of 2,000 sales whose locks came back after a stall, many had not settled 4.2 s later.

## Cause

Such retries are spread out, 4 ms apart, and the spread was as long as an attempt. A counterparty's lien outlasts a stall by only the longest back-off, so it could lapse first.

## Fix

The spread is the longest back-off, 4,096 ms.

## Test

`AbsenceTest.manyLocksThatLapseTogetherAreAllRetriedWithinTheLongestRest`.

## Cost

After a stall with over 1,000 locks at one ledger, retries come up to two and a half times as fast, so other trades wait longer while the backlog clears.
