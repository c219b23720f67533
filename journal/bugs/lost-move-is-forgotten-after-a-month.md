# A dividend is paid to an account that a lost move had emptied

## Found by

The design of the [proof of positions](../proof-of-positions.md#how-long-a-loss-counts), which left it open.

## How it showed

A ledger loses a move, and no desk enters it anew. An action that is announced more than 31 days later is paid to the old account, with no confirmation.

## Why it is open

Nothing tells a ledger that its desks have entered all their lost moves anew. It doubts its positions for 31 days, and then takes such a move to be abandoned.

## Test

`KnownDividendIssuesTest.anAccountThatALostMoveEmptiedIsNotPaidAMonthLater` is expected to fail.
