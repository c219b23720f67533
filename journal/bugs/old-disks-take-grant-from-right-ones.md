# Old disks take the referee's grant, and the right ones then halt

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger had covered without its referee. It was started on older disks while its keeper and its other parent were away, and served nobody. Its right disks were then put back, and halted as `outdated`.

## Cause

The referee had never heard of the later turn, so it granted that of the old disks.

## Fix

None. The right disks have everything, and serve after `recover --accept-local-loss`. A start could read both bookmarks before it asks for a grant. But a ledger that restarted with its keeper and one parent away would then pass on no claim, which the brief forbids.

## Test

`KeptKnownIssuesTest.rightDisksServeAfterOldOnesHaveBeenGrantedATurn` is expected to fail.
