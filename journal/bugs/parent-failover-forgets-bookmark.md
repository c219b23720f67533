# A parent's next leader never logged the bookmarks that it held

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

An institution crashed together with its parent's leader, and came back from a snapshot once that replica led again. Five confirmed moves were gone, with no alarm.

## Cause

Only the leader that took a bookmark ever logged it. Its followers kept theirs in memory, and told nobody.

## Fix

A new leader first gathers what its peers hold, takes the latest of each, and logs those (`BookmarkRecall`). A replica that has just restarted has forgotten its own, so it does not count towards that majority.
If the rest stay silent for 1 s, any majority will do. Most replicas have then failed together, and to wait longer would stop every child's start.

## Test

`BookmarksTest.theParentsNextLeaderLogsOneThatOnlyOneFollowerHeld`, and `model/holding.pml`.

## Cost

A round trip and one entry at each change of leader.
