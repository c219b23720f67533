# An upload gave up on a ledger that was serving

## Found by

A check of the fixes to files and clients.

## How it showed

With one replica paused, `instruct FILE --timeout 20` gave up after 28 s without trying the others again.

## Cause

An upload had been made to give up once it had reached nobody for its timeout, and one silent replica could use all of that.

## Fix

It gives up only when, after that time, every replica has been missed once more.

## Test

`RefusedMeansNotDoneTest.oneSilentReplicaDoesNotUseUpAnUploadsTimeout`.
