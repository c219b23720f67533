# Old data on every replica hid lost local work

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

If every replica was put on old data and no link had moved since, moves, cancels and revocations were gone with no alarm.

## Cause

Nothing outside the data directories knew of them.

## Fix

Each process keeps the position of the last request or outcome that it has applied in `known/`, beside `node.json` (`Marks`), and gives it in its greetings. While no log reaches every mark, no replica votes (`Rejoin`),
until a right directory is back or an operator vouches. Nothing leaves the ledger, so no parent learns of local work. [The first version](marks-stop-only-clients.md) had five holes.

If `known/` goes back too, a start gets the lost entries from [the keeper](../keeper.md), or the referee shows that a turn is missing and the ledger halts. What is left is a snapshot from the same uncovered spell, and for that no fix is possible within the promises. Take two runs, one with a local move that is then rolled back on every machine, and one without. Privacy demands that the neighbours saw the same bytes in both, and the machines
are the same, so the replicas must act alike. The second must serve. A message each minute, whatever the work, would reveal nothing and bound the loss. But every backup would then be behind within a minute, and no restore would ever serve.

A mark is written before its request is answered, and synced beside the loop, at once but at most once a second. So a power cut at every machine, and old directories on all of them, can together hide the last second or so. Left to the kernel, as at first, that was half a minute. Closing that would cost each write a third sync.

## Test

`ComebackTest`, `OldDirectoriesTest` and `MarksTest`. `KnownIssuesTest.wholeMachinesThatLackOnlyLocalWorkAreNotServedFrom`, in `replica`, shows what is left, and is expected to fail.

## Cost

One small write in each turn that applies a request, and up to one sync a second for each host.
