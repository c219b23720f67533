# Resuming a child that was still ahead hid it

## Found by

A check of the operator's tools, by reading.

## How it showed

`resume --child` ended the alarm, and the link stayed stuck with none until the next election.

## Cause

Only an answer to an enquiry shows that a ledger has forgotten what it received, and the leader did not ask again.

## Fix

It asks again before it uses the link.

## Test

The replica's `RestoreTest.aChildThatIsResumedWhileStillAheadIsShutAgain`.
