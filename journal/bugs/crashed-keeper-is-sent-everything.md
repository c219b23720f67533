# A keeper that crashed was sent every ledger's whole history again

## Found by

Our own reading, while we asked why [ten minutes of faults are worse than one](../coming-back-warm.md).

## How it showed

After each kill of a keeper, all its ledgers stayed uncovered until they had sent their whole state and all their history. That work grows for as long as a network runs. A crowded machine sends it at 4 MB a second.

## Cause

A new run could begin with the files of a closed run, but not with those of a broken one. A broken run proves nothing, because its end may be missing. Its base and its committed entries are still true.

## Fix

A new run begins with a broken run's files too, and the leader sends what follows them. The run and its turn are new, so the model's rules are unchanged, and so are the frames and the files. A keeper of 0.6.0 answers that it needs a base, as it could before.

- The keeper first reads back the entries that it may not have synced, since a power cut can leave holes among them. It builds on no run that has a hole, or that it had given up as damaged.
- A leader holds entries for an absent keeper for 20 s in place of 10, as it does for a follower. A new leader holds them too.

## Cost

A keeper that has crashed reads those entries once more. It now opens each file once for that and for its shared log, where it opened the log for each note.
After an absence of over 20 s, the whole history is still sent.

## Test

`CrashedKeeperTest`. `ShippingTest.aBaseKeepsItsPagesUntilTheKeeperHasIt` had used a crash to cause a base, and now empties the keeper's disk as well.

## What a second reading found

- A leader that had begun with an empty keeper took it for absent, and after 20 s held no entries for it. It now goes by whether the keeper has answered. `CrashedKeeperTest.norLongAfterItBeganWithAnEmptyDisk` shows that.
- A keeper could name a base before its parts were synced, so a power cut could leave a hole for a new run to build on. It now syncs first, which costs one sync for each base. That has no test, since the tests' disk ignores the order of syncs.

A tester then showed that [damage now outlasts a crash](crashed-keeper-keeps-damage.md).
