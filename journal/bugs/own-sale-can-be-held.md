# A trader could hold or cancel the ledger's sale of vouchers

## Found by

A tester, in Chromium.

## How it showed

The sale was listed as "sale-11", with every control. A hold delayed the dividend of all the ledger's holders.

## Cause

Controls did not tell the ledger's own client from another.

## Fix

The ledger refuses them as `forbidden`. The console says what the instruction is, and offers none.

## Cost

None.

## Test

`DividendApprovalTest.nobodyHoldsOrCancelsTheLedgersOwnSale` and `ConsoleDividendsTest.theLedgersOwnSaleIsNamedAndHasNoControls`.
