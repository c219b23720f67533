# A ledger that 0.4.0 has rebuilt halts when it is upgraded again

## Found by

A tester of our fixes, on real processes, before it was released.

## How it showed

The depository's disks went back to before its upgrade, and it was rebuilt under 0.4.0. `upgrade` then exited 0, and the ledger halted.

## Cause

Its parent still holds a bookmark of the lost history. 0.4.0 knows of no bookmarks, so it begins no new era when a loss is accepted.

## Fix

None yet. Accept the loss once more, which brings the precautions of a restore. To pass over every bookmark from before an upgrade would hide a rollback that 0.4.0 had not noticed.

## Test

`KeptKnownIssuesTest.aLossThatTheEarlierReleaseAcceptedDoesNotHaltTheNextUpgrade` is expected to fail.
