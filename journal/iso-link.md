# The ISO 20022 link

A settlement desk tried to run its day by message, and could only instruct. It could not cancel, hold or query. A confirmation named no counterparty, and a block's named no account. One bad ISIN got an answer in JSON.
Worst, one message for each fund showed the dealer a manager's split. [The manual](../docs/integrate/iso20022.md) describes the result.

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

A first copy that is held up, and is never sent again, can still arrive after its sender's next request. The API's revisions shut that out. The manual says to send a file again before any request that reverses it. The header's `CreDt` now [shuts it out too](bugs/overtaken-release-lifts-hold.md), where a sender gives one.

The first version logged the digests with the command that records a refused file, which the ledger refuses if a card or a rule has changed since the replica's read. The control in the same entry still acted. That was taken for a small cost, since the answer was `unknown_outcome` and the next copy kept the id. It was the very fault that the id is there to stop: with an operator changing a rule, a file of releases that was sent again lifted 25 of 50 later holds. `Command.UseUp` now keeps a digest whatever has changed.

## Blocks by message

| Option | Verdict |
|---|---|
| Gather a pool within one upload, at the replica | No change to the ledger, but back offices send messages singly |
| The ledger keeps parts, and a replica sends the block once it sees the last | Two steps. A failover or a cancel between them needs a timer and a race of its own |
| **The ledger keeps parts, and the last one opens the block in its own log entry** | Chosen. The block then goes through the same vetting, four eyes and refusals as one sent whole |

- **The block's secret does not depend on the split.** A part's secret is derived from the pool's id, and the block's from that and its totals. `PoolsTest` compares every byte that two splits send outside. A secret from the id alone would give one hash to a block that is sent again with other totals after a loss.
- **The parts travel in the block's order,** as remarks beside the descriptive fields. So outcomes, statements and changes can give each part's `TxId` with no second table, for as long as they keep the block.
- **A part's reference is used up for good,** with a note of its pool. Otherwise a late copy could start the pool anew once the block was forgotten.
- A ledger that has never seen a pool pays one test of a flag for each control and look-up.

## Pushing each change

| Option | Verdict |
|---|---|
| Replicas compare listings on a timer | Each would number changes in its own way, so a stream could not resume at another |
| Events of a shadow client, in the archive | It keeps whole instructions only once they have ended |
| A second tape on disk | Keeps a day, but needs its own copying, backup and repair |
| **A bounded ring in the ledger's state, for each client that asks** | Chosen. A client that falls behind it reads its open instructions and its events, which loses only the steps between |

The rest of the ledger does not say what changed. It only **touches** an instruction, and at the entry's end the feed compares a checksum of its status with the last that it told. So a new way to change a status needs no new kind of event, and a touch too many is harmless.
One hook, where a phase advances, was not enough: a mismatch also changes when an allegement comes or goes.

## Smaller choices

- **An endpoint of its own.** `POST files` answers in three formats, and retries rows out of order. `POST messages` keeps the order, so it is the one that takes a sese.023 with its cancel. An instruction that is put off stops the file, or its cancel would find nothing and use up its reference.
- **A sound message in a refused file is not `Rjctd`.** The same reference may be open from an earlier file, and a back office would mark a live instruction as dead. It gets `RTRY`. For the same reason a failed query gets `QRJT`.
- **A query fails alone.** At first each one waited for both parents, and its failure ended the file. While a parent was cut off, no hold behind a query could be placed, however often the file was sent. A query now asks only whom its look-up would, and gets `QRJT` where that would fail. A file waits once for a silent tree.
- **A block's cash is confirmed as it was booked.** The largest allocation absorbs a difference within the tolerance, so the stated amounts would not add up to what was paid.
- **Schemas.** ISO's files are not in the repository, so the tests derive a schema from Prowide's classes. That has the elements, their order and which are required, but no codes, lengths or patterns. `-Diso.schemas=FOLDER` uses ISO's own. No schema of sese.021 was at hand.

## An upload of 100,000 messages

The default network ran as 19 processes on 4 cores of a busy machine, with only the first tier of compilation. One trade at a time was made meanwhile, by ticket. A tenth of the uploaded sales were funded. Each row is one run.

| sese.023 | Size | Took | The other trades: median before, median during, longest |
|---|---|---|---|
| Plain | 58 MiB | 49 s | 294 ms, 399 ms, 9.2 s, with 24 answers of 429 |
| In 1,000 pools | 76 MiB | 52 s | 249 ms, 350 ms, 1.3 s |

All were accepted, and every other trade settled. So a plain upload can still put off its own ledger's other trades. The process that took both files peaked at 2.1 GiB, with a heap of 5.5 GiB, and the other two replicas at 265 MiB.

## What is left

| Step | Design | Needs |
|---|---|---|
| Matching on cum or ex, and on the transaction type | [Refused today](stated-terms.md), unless waived. The order now keeps both. `NOMC` must match too, once claims are raised | A level of the notes and of tickets |
| Pools and descriptions in JSON requests | Answers have them, but only a sese.023 can state them | Only `server` |
