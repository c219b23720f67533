# Limits and timing give hints

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Near a ledger's limit on open instructions, a block's split decides whether the next trade is taken. Response times hint at depth, SYNCs at readers, and PINGs at queues.

## Cause

A block counts by its allocations, since its memory does. The rest is traffic that nothing pads.

## Fix

None yet. Counting every instruction as the largest block would cut a ledger's capacity 200 times.

## Test

`KnownIssuesTest.aNearlyFullLedgerTakesTwoTradesWhateverTheirSplit`, in `ledger`. It is expected to fail.
