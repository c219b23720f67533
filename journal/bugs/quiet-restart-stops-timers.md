# A quiet ledger's timers stop if it restarts with its parents down

## Found by

The tester of the second fixes to marks and clocks, in one run.

## How it showed

A funded, dated internal transfer expired. Its ledger had logged nothing for a minute, and restarted whole while its parents were down. All clocks were right, and no timer ran.
With a recent log the timers ran, and the transfer expired all the same, perhaps because [the ledger waited for its parents](restart-needs-parents.md). So only the stopped timers are shown to be this bug's.

## Cause

After a start the log [takes no leap](clocks-stay-ahead.md) that no neighbour bears out. The leap is measured from the last entry, and a leaf has no child to ask.

## Fix

None yet.

## Test

`KnownIssuesTest.aQuietLedgersTimersGoOnAfterItRestartsWithItsParentsDown`, in `replica`, is expected to fail.
