# A dividend is paid to an account that a lost move had emptied

## Found by

The design of the [proof of positions](../proof-of-positions.md#how-long-a-loss-counts), which left it open.

## How it showed

A ledger loses a move, and no desk enters it anew. An action that is announced more than 31 days later is paid to the old account, with no confirmation.

## Cause

Nothing tells a ledger that its desks have entered all their lost moves anew. It doubted its positions for 31 days, and then took such a move to be abandoned.

## Fix

The doubt about a security ends only once an operator has confirmed one of its payouts, recorded after the loss, with no correction. `CheckedSecurities` keeps the latest record time that was confirmed and the latest that was corrected. The 31 days stay, since an operator can be quicker than a desk.

## Cost

One `confirm` for each security after a loss, however much later, and up to two stored times for each such security.

## Test

`DividendProofTest.norOneThatIsAnnouncedAMonthLater`, and the four after it.
