# A rejected claim of a trade in parts stays refused

## Found by

A tester's script, `clients2/rejected-claim-of-parts-stays-refused`.

## How it showed

After a loss, under four eyes for moves, a second person rejected the claims of a payment and of a trade in parts. The operator allocated all their legs, as the manual says, and the desk claimed again. The payment was `settled`. The trade in parts got `not_approved`, and has no look-up. The balances were right.

## Cause

`Claims.choosesAccounts` is always true for a part, so its claim [needs approval](claim-changes-approved-accounts.md) even once its legs are allocated. The rejection then stands.

## Fix

None yet. A claim whose parts have all been allocated chooses no accounts, and should need no approval.

## Test

Only the script, which is in `finds/`.
