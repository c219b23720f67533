# A group that restarts whole serves nobody until its parents answer

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Clients are refused for as long as a parent is down, unless an operator vouches.

## Cause

Only a parent can say whether all the disks are old.

## Fix

None yet. Serving sooner would give old books as fresh.

## Test

`KnownIssuesTest.aGroupThatRestartsWholeServesWhileAParentIsDown`, in `replica`. It is expected to fail.
