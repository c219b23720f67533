# A replica whose books had diverged answered before it was stopped

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

After its memory was damaged, a replica answered clients and neighbours from the wrong books for up to a second. One that copied those books then voted for them.

## Cause

Replicas compared digests after they had answered.

## Fix

Nothing leaves until a majority has had the same digest (`Confirmation`): [how that was made cheap](../confirming-the-books.md). A replica in dispute gives no copy.

No peer can dispute what it never computes, so damage that was only read, sent on or copied still went unseen. The ledger's flat tables now check themselves (`Damage`), and a failed check ends the process.

| Guard | What has it | Verified |
|---|---|---|
| A checksum | Each row, account name, open order, message in an outbox, recent reference and unsealed page of history | At each read, snapshot and copy, and before a page is sealed |
| A checksum | Each table of balances, and the spent tokens | When the whole table is read, as for any list of balances, snapshot or copy |
| A parity bit a word, which sees one flipped bit but not two | The indexes, the order of accounts, the counts of cut-offs, recent credits, and what the journal remembers to shorten its lines | At each read |

We first guarded rows, pages and indexes. A test that flips a bit in every element of every array of a ledger then found five more classes, and a table of balances that could hang a search.
Taking the parity bit of the index of outcomes from its fingerprint doubled its needless page reads and failed `PageIndexTest`, so those bits are kept beside it.

Plain Java objects came last. The limits, the clock, suspensions and alarms are small, so the digest takes them in afresh whenever an answer is released, and a peer has thus confirmed the values that the read went by.
Credentials and links are too many for that, so each has a checksum.

| Weighed, and not built | Why |
|---|---|
| Run each read on a second replica too | Both must be at one entry, and a busy group never is. Holding a follower there would stall its applying for a round trip at each read |
| Log each read, so that its answer enters the digest | Every fresh read would cost a sync on a majority and run three times, and a read would change the books |

Counters came after those. We flipped three bits in turn of every number and flag that can change, in each of eleven small ledgers. 23 fields changed one of nine kinds of read, with no failed check and no change of digest.
They included the counts of settlements, the numbers of events, the start of history and the length of an outbox. Each is now a `CheckedNumber`, with a parity bit, except the widening of deadlines, which the digest takes in.
The digest could not take them all. Some follow from what a replica has been asked to read, so sound replicas would have stopped as diverged.

## What is left, and why no check in the process can close it

The same trial on fields that never change finds three more, such as the number by which an account is known. It cannot flip a bit of a record's field, a reference or an object's header, and Java code cannot check the last two at all.
A flipped reference leads to another object, whose own checksum is sound. An answer can also be damaged after its last check.

Only a second replica that works out the same answer would see these, and the client would have to compare the two. That is another protocol for every read, with the costs in the table above.
So they are among the [assumptions](../../docs/start/assumptions.md#memory), and memory that corrects its errors is the remedy. [Copies](unconfirmed-copy.md) have their own page.

## Test

`ConfirmationTest`, `UnconfirmedBooksTest`, `FiguresTest`, `DamagedMemoryTest` and `DivergenceTest.theOneThatDiffersGivesNoAnswerFirst`. `ConfirmationTest.damageThatNoEntryHasMetIsNotRead` changes a limit. `DamagedMemoryTest.noFlippedBitOfAPlainNumberIsRead` is the trial of counters, and `norIsOneOfAnObjectThatNeverChanges` is expected to fail.

## Cost

A commit takes four packets, not two, and a follower that is counted on applies each entry at once. In a group of five it takes half a round trip more, and about twenty packets. Each account takes 8 more bytes.

The later checks add 11 to 17% to the time to apply entries, and 2 to 3 KB of garbage a trade: 65 µs a trade became 72 and 77 in two runs of `experiments/ledger` (`full 1 40000 3`), with both builds side by side on a busy machine.
A row takes 8 more bytes and a message in an outbox 4, within what they already count as. The index of outcomes keeps a thirty-second of its size on the heap. No stored format or digest changed. The cost of the counters' parity has not been measured.
