# A purchase settles against a sale with no id, while its namesake is open

## Found by

A tester of matching by name.

## How it showed

Both sides instructed T-1 for 1,000.00, a second apart. The purchase settled for 1,001.50 against another sale, which had no id and came from another account.

## Cause

The sale T-1 was guessing, and a guess had no listing. So neither ledger knew of it when the buyer chose a ticket.

## Fix

[One matcher](../one-matcher.md) knows every instruction from the moment that it comes. A seller turns a taker away if it has a better match for it.
A pair with an id on one side only now waits up to 5 s, and may cost one more note.

## Test

`NamesakeTest.aNamesakeThatIsGuessingComesBeforeAStrangerThatIsAlleged`, the case after it, and the rules `SELLER_ASKED` and `BUYER_LOOKS` in `matching.pml`.
