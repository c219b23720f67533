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

A snapshot from that very second lacks no turn. If it lacked a cancel, a hold or a revocation, the ledger would go on to do what a client had been told it would not. So an uncovered ledger answers those three only once the referee has a later tag (`Retractions`), which takes up to a second.
Amendments, suspensions, rejected approvals and revoked cards also withdraw something, and are not held yet. That was found by reading.

What is left is other local work, such as a move, from an uncovered ledger's last second, or its last four if the referee is out too; and any at a ledger that has no referee or never had a keeper.
Nothing can bring it back, since it was only on those disks. Nor can it be noticed. Take two runs, one with a move that is answered and then rolled back on every machine before anything else leaves the ledger, and one without.
The machines are the same and so is all that others hold, so the replicas must act alike, and the second must serve. The only way out is that something leaves before each answer:

| What leaves | Why not |
|---|---|
| The entry, to the keeper | That is a covered ledger. If it could never go on without, one machine's failure would stop it |
| A new tag for each write | The referee would see when its child does local work |
| The next second's tag | A keeper's failure would add up to a second to every write, where it must cost under half a second, once |

A vouch used to give up marked work with no precautions, so a cancelled sale could settle and a revoked token come back. It is now refused. `vouch --accept-local-loss` gives the work up, and the first leader then treats its books as restored.
If every process dies between that leader's election and its next entry, a few milliseconds, the precautions are skipped.

A mark is written before its request is answered, and synced beside the loop, at once but at most once a second. So a power cut at every machine, and old directories on all of them, can together hide the last second or so. Left to the kernel, as at first, that was half a minute. Closing that would cost each write a third sync.

## Test

`ComebackTest`, `OldDirectoriesTest` and `MarksTest`. `KnownIssuesTest.wholeMachinesThatLackOnlyLocalWorkAreNotServedFrom`, in `replica`, shows what is left, and is expected to fail.

## Cost

One small write in each turn that applies a request, and up to one sync a second for each host.
