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

If `known/` goes back too, a start gets the lost entries from [the keeper](../keeper.md), or the referee shows that a turn is missing and the ledger halts.

An uncovered ledger takes a fresh tag every 200 ms, whatever its work. It tells a client nothing until the referee holds a tag that is later than the last request or outcome (`LodgedWork`). Disks that lack anything that was told lack that tag too.
The cash root has no referee, so it lodges its tags with the depository (`RootTag`). Only its clients wait for that: if its neighbours did, two roots that lost their keepers together would wait for each other.
A ledger whose keeper has never answered begins to take tags after 1.5 s.

Something must leave before each answer. Take two runs, one with a move that is answered and then rolled back on every machine before anything else leaves the ledger, and one without.
The machines are the same and so is all that others hold, so the replicas must act alike, and the second must serve.

| What leaves | Verdict |
|---|---|
| The entry, to the keeper | That is a covered ledger. If it could never go on without, one machine's failure would stop it |
| A new tag for each write | The referee would see when its child does local work |
| A tag each second, awaited only by commands that withdraw something | Built first, and we took the rest to have no fix. Its list had cancels, holds and revoked tokens. It missed amendments, suspensions, rejected approvals and revoked cards, and moves were lost by design |
| A tag each second, awaited by everything | A keeper's failure must cost under half a second |
| **A tag every 200 ms, awaited by everything** | Chosen. It has no list to fall out of date. A busy ledger's read waits twice, which 250 ms would not fit into half a second |

Reads and events had to wait too. A client whose write timed out looks it up, and takes that for its answer.

Two cases were left: the referee's machines went back with the ledger's, or the ledger had no keeper. A [bookmark](../bookmarks.md) at a parent now shows both, the first if the ledger has a second parent.
The same argument shows what has no fix: every party that knew of the work goes back too.

A vouch used to give up marked work with no precautions, so a cancelled sale could settle and a revoked token come back. It is now refused. `vouch --accept-local-loss` gives the work up, and the first leader then treats its books as restored.
A crash just after that election [once skipped the precautions](skipped-precautions.md).

A mark is written before its request is answered, and synced beside the loop, at once but at most once a second. So a power cut at every machine, and old directories on all of them, can together hide the last second or so. Left to the kernel, as at first, that was half a minute. Closing that would cost each write a third sync.

## Test

`UncoveredTest`, `BookmarksTest`, `ComebackTest`, `OldDirectoriesTest` and `MarksTest`, and the model's searches with `CLIENTS=1`. `KeptKnownIssuesTest.aRollbackOfEveryMachineInTheNetworkIsNoticed` is expected to fail.

## Cost

One small write in each turn that applies a request, and up to one sync a second for each host.

While a ledger is uncovered, each write takes up to 200 ms and a round trip to the referee longer. The ledger logs ten small entries a second, and its referee five.
If the referee is out too, clients get no answer, even once the keeper is back. They used to, but old disks start without the keeper, so its copy would not have saved them.

In one run of four real ledgers on a busy machine, a move took 52 ms at the median while covered. With every keeper killed, the first took 321 ms, which was the worst of 40, and the median was 151.
The cost to a large network under load has not been measured.
