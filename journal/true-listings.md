# True listings and messages

At `daf203f`, `instructions` printed 2,976 of 3,000 rows while holds changed, and a semt.002 marked complete showed 24,959 shares of a true 19,959.
Both came from joining pages that were read at different moments. The options below were weighed on paper, and only the chosen ones were built.

## A cursor that misses nothing

The listing went by status, and its cursor held the last row's status. A row that became more urgent jumped behind the cursor.

| Option | Why not, or why |
|---|---|
| Order by deadline alone | It misses nothing, but whoever reads only the first page would silently stop seeing what is overdue. |
| Keep a snapshot at the replica | The client moves to the leader after its first answer, so the second page often goes elsewhere. Each polling console would pin a copy. |
| Rank each row by its status when the listing began | It needs a history of statuses for every open instruction, paid for by every trade. |
| List again, at the end, all that changed | It needs a stamp in the replicated state, and repeats rows. |
| **Name the first 100 rows in the cursor, then go by deadline** | Chosen. It keeps no state, works at any replica, and leaves the top of the listing as it was. The cursor grows to about 1,100 characters. |

Rows are named by a digest of client and reference, since a ledger's own numbers would tell a desk how much others instruct.
The cursors of locks and balances already held only what cannot change.

## One snapshot

Pages of a statement would have to share a copy, with the same trouble as above. So a semt.002 is one message, and the commands ask for `all=true`.
The ledger gives the whole figure in one call, and another thread formats it. An answer that fits in a page is an ordinary reply, since a download needs HTTP/1.1
and has only a few places. That one call, as first written, held the loop for 0.2 to 0.4 s with 100,000 accounts five levels deep, and 2.2 s with a million, on a busy machine.
The first version sent its answer twice: the lister took "no reply yet" for "more steps to go".

## What an advice says

A buyer was `Mtchd` because it held a ticket, though its seller had cancelled. We first meant to say `Mtchd` while an attempt holds a lock. But a buyer can cancel
between its seller's READY and its own lock, and a transfer's payer locks before it hears of any receiver. Only a settlement proves a match.

The transaction type could be stored and echoed. That would add a term to every order, to the API and to the test of "the same instruction", for something that changes
nothing in settlement. Refusing all but `TRAD` would turn away a repo's legs, which settle like any trade. So the type is a proprietary "unknown".

## What a sese.023 may hold

Every element of versions 11 and 12 was put to one question: do the same securities and cash move between the same accounts at the same time whatever it says, and does it
ask for nothing more? `Sese023Elements` lists those that pass, so an element of a later version is refused until someone has judged it.

We tried refusing a message whose own chain of settlement parties names another securities account. A chain rightly names the omnibus at the depository, so that was dropped.
A cash account in `CshPties` is different, because the standard lets it say where the cash goes.
