# With one replica of three down, another's restart stops the ledger

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

The replica that restarts waits for the one that is down, or for an operator to vouch for its disk.

## Cause

It cannot prove from its own disk that the disk is not an old copy, and one other replica is no majority.

## Fix

At a covered ledger, [the keeper](../keeper.md) stands in for the silent replica. The two close its run and take a turn at the referee, so nothing can have left the ledger without them.

If the two were refused at the third's address, they [make a pact](../pact.md), and need no keeper.

The cash root has no referee, and an uncovered ledger no run. If the third has only fallen silent there, no fix is possible while the follower stays free to go on with it, and while a replica may return with an old disk. Call the survivor L, the one that restarts F, and the silent one X.

1. X dies. F stops, and starts again on its own disk.
2. L is cut off at the moment when F stopped in the first history. F and X elect X, and acknowledge a write. X dies, and F starts on a copy of its disk from that moment.

L has heard the same in both, and F has the same disk. So if the two serve in the first, they serve in the second, and an acknowledged write is lost with only one disk gone back. No timeout helps, since the second history can be as quick as an election and a commit, and a restart takes longer.

A record outside the data directory, such as [the one in `known/`](old-directories-unnoticed.md), can show that a disk is old. It cannot show that one is current, since a machine's snapshot takes it back too. Groups of five do not have the fault.

## Test

`PactTest` and `ComebackTest.twoOfThreeGoOnAfterOneOfThemRestarts`. `KnownIssuesTest.twoOfThreeServeAfterOneOfThemRestarts`, in `replica`, has no keeper and a third that is only silent, and is expected to fail.
