# Keeping funds for those who wait

## The problem

Checks found six ways in which a lower priority took funds or a covered trade starved, and four in which the waiting room exhausted the heap or held the loop.
Most had one cause: each account's line kept its own liens and was reviewed alone, once for every change, so nothing saw a block or a credit as a whole.

## What we chose

The policy stays, since [without earmarks or turns](liquidity-lockup.md) attempts triple or large trades starve. The bookkeeping changed:

- A lien belongs to the ledger. It is one record, and an entry for each account, which has a sorted set only if it has several holders. An account that only has liens has no line.
- A change marks its line. When a step's errands have run out, one review serves the marked lines by priority, and then wakes those whose pause is over.
- What the pace puts off waits in one queue for the ledger, by priority. Lines of one priority take turns.

## Options

These were reasoned, except where a test is named.

| Option | Why not |
|---|---|
| A lien as a bare sum for each account, in about 50 bytes | A debit could not find the holders that it has uncovered, except by walking every lien |
| A sorted set for every account, in 280 bytes | We built it first. Only 234 of the 300 blocks that had crashed a ledger then fitted in it |
| Charge every block for a lien, since its priority can rise later | It would nearly double the cost of the usual block, which has priority 0. A rise can be refused instead |
| Charge each instruction more, and keep the large lines | Every ledger would hold about half as many |
| Let everybody use the slack that a refund adds | The refunded party's own retry then passed the pause of the next in line, which `PauseTest` caught |
| Let any instruction in its last 10.75 s pass earmarks | With near deadlines that is no earmarks at all. It passes only pauses, in its last 2 s, after hurrying has failed |

## Measured

On seeds 1 to 10 of the liquidity workloads, `oversold` lost most: its mean share fell from 99.96% to 99.86%, and its worst p99 rose from 1,080 to 1,426 ms.
That of `trickle` rose from 989 to 1,292 ms, and that of `dealer` fell from 954 to 544. We did not measure each change alone.

`MeasuredHeapTest` weighs a restored copy, in MB.

| Books | Heap | Counted |
|---|---|---|
| 186,000 holdings five levels deep, in tables that have just doubled | 12.4 | 10.8 |
| 20,000 short sales, each in its own line | 28.4 | 30.8 |
| The same, paused with a priority | 37.7 | 41.2 |
| 50 paused blocks of 1,000 allocations, with a priority | 15.1 | 17.3 |
