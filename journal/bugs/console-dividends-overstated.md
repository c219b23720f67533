# The dividends panel said more than the ledger knew

## Found by

A tester, in Chromium.

## How it showed

A withdrawn action read as announced, with no mark. A desk was shown unconfirmed positions as recorded. The depository showed "Paid" while no holder had cash, and the paying ledger "Paid, 0.00".

## Cause

[The API did not say](withdrawn-action-reads-as-fresh.md), and the panel printed its status as it came.

## Fix

The panel marks a list that is not fresh, and positions that are unconfirmed. It says "Paid in vouchers" with the cash that holders lack, and "Nothing owed" where there were no proceeds. The paying ledger is never told the action, so its warning points to the depository's console.

## Cost

An open panel asks the depository every five seconds. One with nothing to show asks nobody.

## Test

`ConsoleDividendsTest.anActionThatMayHaveBeenWithdrawnIsMarked`, `aDeskIsToldThatPositionsAreUnconfirmed` and `aPaymentThatTheHoldersHaveNotGotIsNotCalledPaid`.
