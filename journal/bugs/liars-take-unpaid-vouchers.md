# Two lying children gain vouchers from a rebuilt depository

## Found by

A review of the rebuild's changes, with a test.

## How it showed

While the depository is rebuilt, one child says that it paid vouchers, and another that it got them. Neither shows a seal. The depository credits the second, and the debit stays in its suspense. The second can then sell those vouchers for the issuers' cash.

## Cause

A payer's word is believed only if its omnibus can meet the payment. But a rebuilt depository credits a child's proceeds again only once that child's lost trades are known, so an honest seller of vouchers cannot meet it yet.
At first any amount was believed. The bound is now what is left to pay of the actions that are past their record time, and have not paid that child. With no such action the lie gains nothing.

The cure is to keep the credit in suspense until its debit is booked. That has not been tried. Meanwhile, an operator should look into any debit in vouchers that is still in suspense once a payout has ended.

## Test

`RebuildLiarsTest.twoChildrenCannotMakeValueByAPaymentThatNeitherCouldMeet` passes. `DividendRebuildTest.twoChildrenCannotMakeVouchersThatAnotherIsOwed` is expected to fail.
