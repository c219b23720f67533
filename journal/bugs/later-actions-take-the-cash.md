# Later dividends took the cash of an earlier one

## Found by

A tester's script, `payouts/later-actions-take-the-cash`.

## How it showed

A large dividend waited 98 s, while 45 later ones were paid.

## Cause

Cash that did not complete the earliest action went to later ones. Each arrival of vouchers also put off the next sale.

## Fix

What a voucher raises is kept for its earliest action, and an arrival puts off no sale. The script's dividend is now paid after 19 s.

## Cost

A small action waits behind a large one whose paying ledger is short.

## Test

`ManyActionsTest.laterActionsOfTheSamePayingLedgerDoNotTakeTheCashOfAnEarlier`.
