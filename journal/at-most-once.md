# A write acts at most once

## The problem

Three bugs moved money wrongly under default settings. A refused move was [booked by its first copy](bugs/refused-then-succeeds.md), USD 200 for 100, after a partition of 3 s. A job that was [run again after a day](bugs/repeat-books-twice.md) was booked twice.
A list of moves [ran out of order](bugs/late-first-copy-runs-out-of-order.md). Nine earlier fixes had each narrowed one of these. They share a cause: the ledger kept no lasting trace of what it had answered.

## What stops a late copy

Only the last row was built. The others were ruled out by reasoning.

| Option | Why not, or why |
|---|---|
| A header on every later copy, as in 0.3.0 | A new run of a command does not know that it is a later copy |
| A leader drops copies that are over a second old | It cannot see time spent in a proxy, and it stops every write on a slow link |
| A date on every write | Every client must send one, and a job that is run again sends a new one |
| A refusal binds only the same content | A command's second run has another deadline, so the first run's copy would still act |
| Every refusal uses up its reference, with no way back | Correct, but a desk mends one row of a file and sends it again, and its references belong to another system |
| **A refusal that other books could lift uses up the reference. A request that proves it is newer may take it** | No client must do anything to be safe, and commands and the console work as before |

The proof is a number. Each client's refusals are counted, and a new try carries the count that its sender read first. It is one parameter for a whole file, where numbered tries would need a column.
A refusal that is only repeated is numbered anew. Otherwise a try that was under way could act after another program had just been told "refused".

We considered asking for the number only after a refusal, to save a round trip. A run whose first copy had been slow would then try again by itself, after a second run had been refused and its user had moved on.

Moves have no new try. A job that is run again would book a move that was refused, with the money of those behind it.

## The other writes

| Write | Its refusal that could lift | What is done |
|---|---|---|
| Cancel, hold, release, priority | `unknown_reference` | The reference is used up. That also makes "cancel it, and if it is unknown it never happened" true. Another client may not use up a reference, so it loses its own say instead |
| Issue of a credential | A name in use, a full table | That grant stays refused |
| Suspension | `not_a_child` | The child is admitted with its revision raised |
| Any with a revision | `revision_conflict` | Nothing: revisions only rise |
| Opening an account | `too_many_accounts` | It is no longer a refusal, but a 503 like `draining`. The same bytes must work once the limit is raised, and an account cannot take a new name as a move takes a new reference |
| Revocation with no `issued_at` | `unknown_credential` | A name alone works once. We first left this open, since to refuse a revocation seemed worse than one too many, but the refusal says what to send |

A control that finds its instruction uses the reference up too. Otherwise, after the keeping time, its late copy ended a new instruction of that reference. The other way was to let the reference be used again and demand a proof of each later cancel, which would refuse a desk just when it wants to stop a trade.

An issue is remembered by what its sender gave, and not by the token or the client that the server chose for one copy. The guard after a restore moved from the server into the ledger, since a refusal that is not logged binds nothing. The server [draws a token for one request only once](bugs/drawn-token-issued-twice.md).

An instruction that is sent again with its parties named otherwise, or not at all, stays a conflict. As a repeat it would get the old ticket, which still binds the old names. The refusal now says that the first one stands.

## Order

Once every answer stands, a copy of a batch can only judge moves that have none. That leaves moves that were put off, so the ledger puts off all behind them, and a batch can name the move that it follows.
An invalid item is logged in its place, and uses up its reference. Before, a batch that followed it waited for ever. To mark it without using it up would let that batch overtake the mended item.
This replaced a rule of 100 lines that worked out which funds a resent batch might not spend, and which had had three bugs of its own.

## What it costs

A refusal is about 60 bytes of disk for good, and nothing bounds their number but the disk. A flood of refusals for one reference would put many equal keys on one page of the index, so each has its own key, and the latest is found by doubling and halving.
A command or an upload makes one more round trip. A trade asks one more index, which is empty on a ledger that makes no moves.
