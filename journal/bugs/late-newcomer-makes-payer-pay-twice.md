# A second rebuild debited a payer again

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A child joined the cash root after its backup, was paid, and was away during the rebuild. Its return needed a second rebuild, which took the payment from the payer once more.

## Cause

The newcomer's sealed posting counted as a new settlement, though the first rebuild had booked the payer's side and left this one in suspense.

## Fix

What a child shows is first looked for among the legs in suspense that may be its own. It costs nothing.

## Test

`RebuildNewcomerTest`.
