# An action with an old id was never paid

## Found by

A tester's script, `payouts/reused-id-is-never-paid`.

## How it showed

The depository had forgotten an action, and took its id again. A ledger that kept postings longer took the new one for a repeat, paid nobody, and froze at the next dividend.

## Cause

Each ledger forgets actions by its own keeping time. It also went by the log's clock, so a jump of the clocks forgot them early.

## Fix

The depository keeps each id for good. Under one that runs 0.6.0, a child lets a later action replace one that was paid over 31 days ago. Ages go by a retention clock.

## Cost

96 bytes at the depository for each action that it has forgotten.

## Test

`DividendRetentionTest`.
