# Old books were served after a blip

## Found by

The tester of replicas.

## How it showed

On old disks with the parents away, the replicas lost each other just after their first election. The next leader served a balance of 1000 for 1500.

## Cause

A replica took two seconds since it first saw any leader for proof that the parents had been compared.

## Fix

A leader skips the wait for its parents only once a majority say, in their acknowledgements, that they are assured. A replica is assured only by holding, since its own start, all that an assured leader has committed. The timer is gone.

## Test

`UnheardParentTest.aLeaderThatIsCutOffWhileItWaitsLeavesTheWaitToTheNext`.
