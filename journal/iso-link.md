# The ISO 20022 link

A settlement desk tried to run its day by message, and could only instruct. It could not cancel, hold or query. A confirmation named no counterparty, and a block's named no account. One bad ISIN got an answer in JSON.
This page covers what was built with no change to the ledger, and the plan for the rest. [The manual](../docs/integrate/iso20022.md) describes the result.

## A hold that names no revision

The API's holds name the revision that their sender saw, so a late copy undoes nothing. A sese.030 has no such field. Without one, a release that is sent again after a timeout lifts a hold that a colleague has placed meanwhile, and the trade settles.

| Option | Verdict |
|---|---|
| Read the revision at the replica, and send that | It orders two copies that run at once, but not one that comes later |
| Carry the revision in a proprietary element | Safe, but no back office sends it |
| Tell copies by their bytes | Hold, release, hold: the third message has the bytes of the first |
| **Read the revision, and use up the header's `BizMsgIdr` in the same log entry** | Chosen. A sese.031 needs that id for `ReqRef` in any case |

The ledger already remembers, for good, the digests of requests whose copies it must turn away. So the replica logs the control and three such digests in one entry: of the id, of the id with the whole message, and of the request's place in that. The second tells a copy from a reuse.

It has one cost.

A first copy that is held up, and is never sent again, can still arrive after its sender's next request. The API's revisions shut that out. The manual says to send a file again before any request that reverses it.

The first version logged the digests with the command that records a refused file, which the ledger refuses if a card or a rule has changed since the replica's read. The control in the same entry still acted. That was taken for a small cost, since the answer was `unknown_outcome` and the next copy kept the id. It was the very fault that the id is there to stop: with an operator changing a rule, a file of releases that was sent again lifted 25 of 50 later holds. `Command.UseUp` now keeps a digest whatever has changed.

## Smaller choices

- **An endpoint of its own.** `POST files` refuses a file whole, and answers in three formats. Requests are independent of each other, and are answered only in ISO 20022. So one file cannot yet mix a sese.023 with its cancel.
- **A sound message in a refused file is not `Rjctd`.** The same reference may be open from an earlier file, and a back office would mark a live instruction as dead. It gets `RTRY`. For the same reason a failed query gets `QRJT`.
- **A query fails alone.** At first each one waited for both parents, and its failure ended the file. While a parent was cut off, no hold behind a query could be placed, however often the file was sent. A query now asks only whom its look-up would, and gets `QRJT` where that would fail. A file waits once for a silent tree.
- **A block's cash is confirmed as it was booked.** The largest allocation absorbs a difference within the tolerance, so the stated amounts would not add up to what was paid.
- **Schemas.** ISO's files are not in the repository, so the tests derive a schema from Prowide's classes. That has the elements, their order and which are required, but no codes, lengths or patterns. `-Diso.schemas=FOLDER` uses ISO's own. No schema of sese.021 was at hand.

## What is left, in order

| Step | Design | Needs |
|---|---|---|
| Blocks by message | Messages with one `Lnkgs/Ref/PoolId` and `NbCounts/TtlNb` are parts of one block. A command stores each part under its own `TxId`, and the last part opens the block. Parts expire at their deadline, are bounded like open instructions, and are cancelled singly until then. Each sese.025 then has its part's `TxId`. A first step with no ledger change is a pool that is whole within one file, through `Block` | A table in the ledger |
| Cum or ex, and the transaction type | [Refused today](stated-terms.md). Keep both in the order, return them in answers, and match on them. `NOMC` must match too, once claims are raised | The order's codec; a level of the notes and of tickets |
| A message at each change of status | A second numbered stream for each client that asks, written where matching, fails and allegements change. It also gives sese.029, and the last answer to a pending cancel | The ledger; nothing for clients that do not ask |
| semt.017, semt.018, camt.054 | Writers over `statement`, the listing of open instructions and a statement's cash movements. A business day becomes a period by the calendar | Only `files` and `server` |
| One file of every kind | Cut it into runs of one kind, in order | Only `files` and `server` |
| Accounts, positions and moves from a file | CSV readers over the batch endpoints, with `after` to keep the order | Only `files` and `cli` |
| Leaving a custodian | One block transfer for each asset, under references that follow from the asset, so that the command can be run again. Then closing an empty child | The ledger, for the closing |

The test to aim at plays a whole day by message alone, with a leader killed on the way, and shows that two splits of one block send the same bytes outside.
