# Payments inside an institution ignored lulls

## Found by

A check of [lulls](../../docs/integrate/liquidity.md#who-gets-funds). No release had it.

## How it showed

A fund's payment of a whole account had a receiver that was 15 s late. Tiny payments of the same priority, to absent receivers at the fund's institution, started 8 times a second. It had no try in its last 36 s, and expired.

## Cause

`WaitingParties.waitsForLull` let every internal payment go on, as if its lock were over within its command. That is so only if its own ledger decides it.

## Fix

Only those go on.

## Test

`RightOfWayTest.aFundsPaymentsToItsInstitutionGiveWayToo`.

## Cost

Such a payment can wait up to 1 s on a contested account, as an outside one does.
