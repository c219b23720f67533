# Limits and timing give hints

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Near a ledger's limit on open instructions, a block's split decides whether the next trade is taken. Response times hint at depth, SYNCs at readers, and PINGs at queues.

## Cause

A block counts by its allocations, since its memory does. The rest is traffic that nothing pads.

## Fix

There is none for the limit. A ledger's memory is finite, and the largest block takes over a hundred times what a plain instruction does. Take two runs with the same trades, one all plain and one all in such blocks. If the ledger refuses the same trades in both, it must refuse in the plain run when it is under 1% full. If it takes the plain ones, the two runs differ outside. Counting `open_instructions` by number would pass the test below, but would only move the same refusal to the memory limit, and would let expiries miss their deadline, since their pace follows that limit.

The refusal goes only to the ledger's own client. Outside, it looks like a trade that was instructed late, or not at all.

The rest would need every link padded to a constant rate, and every answer delayed to that of the deepest route. One part was narrowed: [trades between funds](internal-trades-ping-parents.md) no longer cause PINGs above their institution.

## Test

`KnownIssuesTest.aNearlyFullLedgerTakesTwoTradesWhateverTheirSplit`, in `ledger`. It is expected to fail.
