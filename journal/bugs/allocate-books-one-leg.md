# An allocation put a trade's legs in two accounts

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

A sale was allocated to an account without the shares. The command exited 0, and booked only the cash.

## Cause

Each leg was booked alone, and a debit that had to wait counted as done.

## Fix

An allocation whose debit the account cannot pay is refused as `insufficient_balance`, and books nothing.

## Test

`QuarantineTest.anAllocationToAnAccountThatCannotPayBooksNeitherLeg`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
