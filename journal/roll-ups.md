# Roll-ups

*Figures that name no commit were recorded at `12d9e7f`. The [flat book](flat-book.md) has since changed the threshold and the layout.*

A roll-up over 100,000 sub-accounts must take at most 100 ms. A read runs on the replica's loop, so every trade at that ledger waits as long as it does.

At first a read summed the leaves. `experiments/desk/run` timed it beside its replacement, both at once on a busy 32-core machine. These are medians of 41 reads.

| Read | Summing leaves (`93a355c`) | Running totals (`326eb08`) |
|---|---|---|
| Total, one asset an account | 82 ms | 2 ms |
| With the ten groups below it | 207 ms | 2 ms |
| Total, ten assets an account | 197 ms | 2 ms |
| With the ten groups below it | 272 ms | 4 ms |

## Options

| Option | Verdict |
|---|---|
| Totals for every group | Not built. Most groups in a five-level tree are tiny, and each level would repeat nearly every position in memory. |
| A cache filled by the first read | Not built. That read is as slow as before, and a read would change the ledger that it borrows. |
| Totals for groups of 64 leaves or more | Chosen. A smaller group is summed when read. The totals follow from the accounts, so snapshots do not hold them. |

The worst page is now one full of groups just under the threshold: 500 groups of 50 took 23 ms. We expected that keeping each group's leaves between
summing them and stepping past them would halve that. It had been 26 ms.

## Expected and promised

They could have been summed from the open instructions at each read. The listing does make such a pass, and it takes 83 ms at the limit of 200,000,
so they are kept running too. They live in a table of their own that is dropped when it empties. Inside the positions they would have cost
16 bytes for every holding, and a client could have made positions for ever by expecting assets that never come.

Clients choose these amounts, so their sum can pass 63 bits. Refusing the instruction that overflows would let one desk block another,
so the sums are kept wider and shown capped.

## What it costs a trade

Less than we could resolve. With holds, timelines and credentials in the same commit, `bench` on the 15-ledger network at 800 trades a second, three
runs each in turn, used 5.2 to 6.2 ms of server CPU a trade before and 5.4 to 7.0 ms after. The machine was busy, at a load average of 30 to 80.

With 200 fresh balance reads a second added, their p99 was 34, 58 and 81 ms. The trades' p99 wait was 92 to 197 ms, against 121 to 148 ms without reads.

## Left as it is

The listing of open instructions has no index. Its order depends on the time and on the lines for funds, and its counts on the caller's
sub-tree, so an index would be updated at every step of every trade and a desk's page would still need the pass.

## Reads in 0.1.0

These predate [the flat book](flat-book.md). `experiments/desk/run` timed reads through the Java client on three running replicas: 100,000 sub-accounts five levels deep, 41 reads of each kind.
The balances are from commit `326eb08`, on a busy 32-core AMD EPYC machine, and the listings from `1ed6a5b`, on eight of its cores that were shared.

| Read | Median | Worst |
|---|---|---|
| Their total, with one asset in each account | 2 ms | 62 ms |
| Their total, with ten of 500 assets in each | 2 ms | 59 ms |
| That, and the first page of groups one or three levels down | 4 ms | 6 ms |
| The slowest page tried: 500 groups of 50 accounts with one asset | 23 ms | 35 ms |
| 100 of 1,000 open instructions | 6 ms | 79 ms |
| 100 of 20,000 | 17 ms | 24 ms |
| 100 of 200,000, the default limit | 210 ms | 330 ms |
