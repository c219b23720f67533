# A parent's leader took a bookmark with it when it crashed

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger and its keeper went back by a second, and its parent's leader crashed at that moment. A confirmed move was gone, with no alarm.

## Cause

The [bookmark](../bookmarks.md) was in that leader's memory alone.

## Fix

The leader sends each bookmark to its followers as it answers. That is two more small frames for each. It does not wait for them, so a leader that is cut off from its followers can still take one with it.

## Test

`BookmarksTest.aBookmarkOutlivesTheLeaderThatTookIt`.
