# Old disks take the referee's grant, and the right ones then halt

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger had covered without its referee. It was started on older disks while its keeper and its other parent were away, and served nobody. Its right disks were then put back, and halted as `outdated`.

## Cause

The referee had never heard of the later turn, so it granted that of the old disks.

## Fix

None. The right disks have everything, and serve after `recover --accept-local-loss`. A start could read both bookmarks before it asks for a grant. But a ledger that restarted with its keeper and one parent away would then pass on no claim, which the brief forbids.

The old disks cannot know that they are old, since only the keeper and the other parent heard of the later turn. So they must pass on claims. Two more ways were weighed, and neither was built.

| Way | Why not |
|---|---|
| Mark a tag that an unproved start drew, so that the right disks may replace it | Both histories may have put a message at one position of the link to the referee. Links compare only counts, so the right disks would serve with a message that the referee never got, and without one that it did |
| Ask for the grant only when there is something to send | It helps only while no neighbour sends or asks anything and no timer runs. Each of those would have to wake the turn, and one that was missed would hold a claim |

Once the old disks have sent a message, the right ones do lack something, and the halt is true.

We also tried deleting the cover that needs no grant, so that such a ledger stayed uncovered until its referee was back. The right disks halted just the same: the old ones still bore the referee's tag, and were granted a turn. Its clients also lost their service meanwhile, so the cover was kept.

## Test

`KeptKnownIssuesTest.rightDisksServeAfterOldOnesHaveBeenGrantedATurn` is expected to fail.
