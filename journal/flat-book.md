# A flat book

*Recorded at `3e19fe7`, on a busy 32-core machine.*

Once records and parties were flat, the book was the largest cost of applying a trade: 68 µs over all replicas, of which counting what is due took 28.
History took 48 µs, and postings 4.6 KB of disk. A snapshot, an export and a whole listing each read every account on the loop, for seconds at a million accounts.

## What each change gained

Wall times of `experiments/ledger/run` drifted by 25% between runs of one build, which is more than any one change gained. So these are shares of a profile:
the time in each part, for every 100 in the rest of `Ledger.apply`, which did not change. The workload is `full` at 30,000 trades a second, on one replica of each ledger, with one run of each build.

| After | Book | Of that, dues | History | Waiting room and inflow | Allocated a trade | Postings a trade |
|---|---|---|---|---|---|---|
| Nothing | 47 | 20 | 12 | 11 | 26.0 KB | 1,351 bytes |
| A flat book (`29aa46f`) | 32 | 7 | 18 | 12 | 25.0 KB | 1,351 |
| Shorter postings (`7c2db9e`) | 33 | 8 | 12 | 20 | 23.3 KB | 670 |
| Lines and inflows by number (`e43bb54`) | 32 | 7 | 12 | 4 | 22.3 KB | 670 |

That is 71 down to 49, or 13% of applying. We had expected far more. The flat book alone gained little, since postings and the waiting room then had to decode a path each time.
History's CPU is where it began, with half the bytes. On `medium`, postings over three replicas fell from 4.4 KB a trade to 2.2 KB.
Every build gave the same outcomes and balances on the same inputs, and the waiting room's change left the simulator's digest as it was.

Most of what is left is waiting for memory. A holding takes two or three misses in a row: a page of references, the table's header, and in a large table its row.
A trade comes back to it several times, by when it is cold again. `Book.touch` lets a batch overlap those misses, and these figures are without it.

## Holdings

| Option | Verdict |
|---|---|
| One table for the whole ledger, in pages | Not built. It has one miss, but an account's holdings cannot be listed without a chain, and after a freeze each scattered write copies a whole page. |
| A row of eight words, with every figure | Not built. Most holdings have no due and no link position, so five words would be zeros. |
| One bare array for each account, with rows of three words | Chosen. Dues and link positions are rows of their own beside the balance, and a row of zeros is removed. After a freeze, a write copies one account. |

An emptied holding of a child's omnibus keeps one row, because the API promises its `since`. That is at most one for each child and asset.

## Roll-ups

Groups of 64 accounts used to keep running totals, and each change walked up to five of them. Now a group needs 2,048 accounts and rows, and smaller ones are summed when read.
Groups are weighed at salted random moments as they grow, because an exact count would need a record for every group. Which groups keep totals therefore differs between replicas, and no answer does.

A page of many middling groups could then sum a whole ledger, so a read ends early after 250,000 accounts and rows. We first charged a group its accounts times its assets, which is known without reading them.
That would have cut ordinary pages of a tree to a dozen rows, so a group is now charged what it holds.

Changes to groups' totals and to the ledger's dues wait in a list of 64, and are rolled up together so that their misses overlap. A list of one did as well on `full` (book 30, dues 8), where few groups are large.
We kept the longer list for ledgers with several large levels, and have not measured it there.

## Postings

Accounts and assets go in 256 slots each, and are spelt out only when new to one. A table of all names would have had to be read before any statement, and kept in step with retention.
A relayed trade's posting is now 48 bytes, of which 34 are its proof. Two of those are the hash's start: with the secret alone, an audit's check that it opens its hash could never fail.

Opening the file for each page stays. It costs about 4 µs beside the write's 8, and a trade fills a fifth of a page, so keeping files open would save 1 µs and take three descriptors for each of 2,001 replicas.
Reading new pages back before a snapshot stays too, since that is how a lost write is seen. It now opens each file once.

## A large ledger

`experiments/ledger/LargeBook.java`, with `-Xmx3g`: 2 million accounts, four holdings each of 5,000 assets, and 200,000 short instructions, each in a line of its own.

| | Result |
|---|---|
| Heap | 1,010 MiB: 88 bytes an account, 64 a holding, 1,760 a short instruction |
| A freeze holds the loop | 2 ms, and 28 ms the first time in a JVM. Writing its 139 MB takes another thread 2.6 s |
| An export; a whole listing | 2 ms and 4 ms on the loop; 2.8 s and 12 s beside it |
| The total of 100,000 accounts, in 5,000 assets | 2 to 3 ms |
| The slowest page tried: 10,000 rows of one asset, five levels deep | 40 ms |
| The longest command, without collections | 31 ms. Growing one index of a million names took 40 ms, so a large ledger now has 64 |

The waiting room's sorted sets cannot be frozen, so the immutable facts in them are also kept in pages that can, and the snapshot's thread sorts those again.

## Left as it is

One credit that funded a very long line still woke all of it in one command, which was [mended later](cheaper-applying.md#a-long-line). A row of balances lists all its assets, however many there are.

## Reading a large ledger

On a ledger of 2 million accounts (`experiments/ledger/LargeBook.java`, on a busy 32-core machine), the total of 100,000 accounts took 2 to 3 ms, and the slowest page tried 40 ms.
Groups under about 2,000 accounts and holdings are summed when read. `experiments/desk/run` times reads through the Java client.
