# Two lying children gain vouchers from a rebuilt depository

## Found by

A review of the rebuild's changes, with a test.

## How it showed

While the depository is rebuilt, one child says that it paid vouchers, and another that it got them. Neither shows a seal. The depository credits the second, and the debit stays in its suspense. The second can then sell those vouchers for the issuers' cash.

## Cause

A payer's word is believed only if its omnibus can meet the payment. But a rebuilt depository credits a child's proceeds again only once that child's lost trades are known, so an honest seller of vouchers cannot meet it yet.
At first any amount was believed, and then up to what the open actions had left to pay. Either way the credit was booked without its debit.

## Fix

At the depository, no omnibus is credited with vouchers while the debit under that hash is unbooked. Both wait in suspense, and are booked together once the payer has its own share. A payment that the depository's seal proves is booked as before.

Holding the whole payment until the payout had ended would have been simpler. But the payout waits for a child's lost trades to be known, so each would wait for the other.

The receiver's own books already have the credit, and rule 12 freezes a ledger whose parent states another balance. So `SETTLED` counts what is held back.

We first forgot the audit, which called any unbooked credit a fault. Three of 110 seeds of `--aim lost-dividends,wide-loss` showed that. It now allows a root's credit of vouchers only beside its own unbooked debit.

A lie that can never be met stays in suspense, and no command removes it. It cannot be dropped by rule, since an honest payer's vouchers may come from a child that is still absent.

## Test

`DividendRebuildTest.twoChildrenCannotMakeVouchersThatAnotherIsOwed` and the two tests after it, and `model/vouchers.pml`.
