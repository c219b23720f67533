# Trades of many sizes show what a desk holds

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Of two institutions with 100 shares, the one whose desk has 90 settles a sale of 80, and the one whose desk has 50 lets it expire.

## Cause

A trade is funded from the account that it names, and the counterparty sees whether it settles.

## Fix

None yet. Hiding that would mean funding one desk's sale from another's shares.

## Test

`KnownIssuesTest.aCounterpartySeesTheSameWhateverTheSplit`, in `ledger`. It is expected to fail.
