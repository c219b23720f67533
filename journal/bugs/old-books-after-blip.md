# Old books were served after a blip

## Found by

A check of replicas.

## How it showed

On old disks with the parents away, the replicas lost each other just after their first election. The next leader served a balance of 1000 for 1500.

## Cause

A replica took two seconds since it first saw any leader for proof that the parents had been compared.

## Fix

A leader skips the wait for its parents only once a majority say, in their acknowledgements, that they are assured. A replica is assured only by holding, since its own start, all that an assured leader has committed. The timer is gone.

## Test

`UnheardParentTest.aLeaderThatIsCutOffWhileItWaitsLeavesTheWaitToTheNext`. There the marks go back with the disks, so a leader is elected.
Where they survive none is, and `OldDirectoriesTest.replicasThatLoseEachOtherWhileTheParentsAreAwayStillServeNobody` gives that group the same blip.

The check's script waited for an election, so its successor runs real processes both with and without `known/`. In both, 0.2.0 serves 1000 for 1500, and `94b7cd8c` refuses every read. With no blip, both releases refuse.
