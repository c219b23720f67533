# A parent's leader took bookmarks that no follower had

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

The depository's leader was cut off from its followers, and led for 1.3 s more. Its child confirmed three moves meanwhile, and then went back to a snapshot with its keeper. It served without them, and raised no alarm.

## Cause

The leader answered as soon as it had sent the bookmark to its followers. The model took a parent for one process.

## Fix

A leader answers only once a majority hold the answer in its term. That goes for a mere question too, which a deposed leader would answer with an old bookmark. A child whose parent cannot do so turns to its other parent.
`model/holding.pml` has the parent's replicas.

## Test

`BookmarksTest.aParentsLeaderThatIsCutOffFromItsFollowersTakesNone`.

## Cost

Each answer to a client waits for one more round trip, inside the parent's group. That group carries two more small frames for each bookmark. Neither has been measured under load.
