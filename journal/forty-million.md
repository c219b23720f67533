# Forty million accounts

## The problem

An account with one holding counted 179 bytes, in an array of its own and five more places. Forty million needed a heap of 29 GiB, and four million took 35 s to restart.

## Decisions

**An account is one row of five words:** its name's address and hash, its trails, one holding, its nearest large group and a checksum. With its name and its places in the index and the order, it counts 93 bytes.
A second holding, or a balance past 32 bits, moves its figures to a table as before. Dues have tables of their own, so where a holding is follows from the books alone, and every replica counts the same.

| Not built | Why |
|---|---|
| A row with 64 bits each for the balance and the locked part | 8 bytes more for every account, to spare a few a table |
| Names as a group's number and a last segment | It saves 15 bytes, and costs far more where each client is a group |
| Rows off the heap | The collector already has one object for 64 accounts, and frozen pages would have to be freed by hand |

**One search opens an account.** Whatever is above or under a path is its neighbour in the order. The search begins where the last one ended, which also serves checkpoints.

**A large ledger keeps half as much log.** Replaying it, and not reading the snapshot, is most of a restart.

## Measured

Single runs of `scenario long-day --accounts 4000000 --sides 1000000`, with nine replicas on 8 cores that shared memory and disk with other work, and a profiler in each. The first row is [an earlier run](a-long-day.md#measured), with 600,000 sides and no profiler.

| After | Counted, MiB | Opened, a second | Funded by moves | Sides | Restart, s | Empty disk, s |
|---|---|---|---|---|---|---|
| Nothing | 728 | 119,000 | 65,000 | | 35 | 27 |
| Flat rows | 409 | 118,000 | 48,000 | 23,000 | 51 | 24 |
| The changes below, with others' work on the same paths | 418 | 186,000 | 91,000 | 34,000 | 33 | 16 |

So flat rows gained memory and no speed. The later changes were not timed one by one. These are shares of the leader's loop in profiles.

| Change | Before | After |
|---|---|---|
| Asking whether an account is open already no longer searches the order | 7% of opening, and it spoilt the next search, at 34% | Not profiled |
| A group is summed again only once it could be kept | 7% of funding | 3% |
| Moves are looked ahead of: finding names | 12% of funding | 6% |
| The same, and filters in shared arrays: the index | 26% at 2 million keys | 31% at 4 million |

Huge pages for large heaps, and a cheaper checksum for filters, came after those runs.

## Wrong guesses

- **A row can keep its old figures while a table stands in for it.** A balance that grew past 32 bits and was then paid out whole came back as its last small value. The random test's amounts were almost never small. `BookTest` now walks that boundary.
- **Looking ahead would hide the filters' misses.** It hardly did. A key asks about a dozen runs, each on another page of memory.
