# A lag that was long past could outdate a backup

## Found by

A check of restores, by reading.

## How it showed

A ledger that had last heard of a queue sent a PING at its next command, however much later, if any message had followed its last one. That moves a link, and so outdates a drained ledger's backup.

## Cause

The test for a queue used the last PONG at any age.

## Fix

A PONG counts for it for 2 s.

## Test

`PacingTest.aLagThatIsLongPastSendsNoPing`.
