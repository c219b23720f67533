# Old data on every replica hid lost local work

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

If every replica was put on old data and no link had moved since, moves, cancels and revocations were gone with no alarm.

## Cause

Nothing outside the data directories knew of them.

## Fix

Each process keeps the position of the last request or outcome that it has applied in `known/`, beside `node.json` (`Marks`), and gives it in its greetings. While no log reaches every mark, no replica votes (`Rejoin`),
until a right directory is back or an operator gives the work up. Nothing leaves the ledger, so no parent learns of local work. [The first version](marks-stop-only-clients.md) had five holes.

If `known/` goes back too, a start gets the lost entries from [the keeper](../keeper.md), or the referee shows that a turn is missing and the ledger halts. An uncovered ledger takes a fresh tag each second, whatever its work, so a snapshot from the same spell lacks a turn too.

What is left has no fix within the promises: machines that go back by less than that second, or while the referee is out too, or that never had a keeper. Take two runs, one with a local move that is then rolled back on every machine, and one without.
Privacy demands that the neighbours saw the same bytes in both, and the machines are the same, so the replicas must act alike. The second must serve. Holding each answer for the next tag would close the first case.
But a keeper's failure would then cost every write up to a second, and it would bring nothing back: the work was only on those disks.

A vouch used to give up marked work with no precautions, so a cancelled sale could settle and a revoked token come back. It is now refused. `vouch --accept-local-loss` gives the work up, and the first leader then treats its books as restored.
If every process dies between that leader's election and its next entry, a few milliseconds, the precautions are skipped.

A mark is written before its request is answered, and synced beside the loop, at once but at most once a second. So a power cut at every machine, and old directories on all of them, can together hide the last second or so. Left to the kernel, as at first, that was half a minute. Closing that would cost each write a third sync.

## Test

`ComebackTest`, `OldDirectoriesTest` and `MarksTest`. `KnownIssuesTest.wholeMachinesThatLackOnlyLocalWorkAreNotServedFrom`, in `replica`, shows what is left, and is expected to fail.

## Cost

One small write in each turn that applies a request, and up to one sync a second for each host.
