# Vouchers of an action that was paid by hand were sold later

## Found by

Following the manual's remedy for a wrong paying ledger, on real processes at `42a6e637b`, and then naming that ledger for another action.

## How it showed

The issuer paid an institution 92,299.00 directly. The ledger that had been named later funded `paying-agent` for a dividend of 922.99, and paid 2,000.00. A third action, which named another ledger, took 90,221.79 more from it. That cash stayed in the institution's `income`, which no client can debit. If it had been enough, it would have paid the third action.

## Cause

The vouchers of an action that was paid by hand stay in `income`. The ledger sold every voucher that it had, in any currency in which some action lacked cash.

## Fix

A voucher is sold, and its ticket repeated, only for what its own actions lack. Before each sale, the ledger sets aside for good any that it has beyond that.

Working that out when an action is funded does not do: a locked piece may have been paid for already, or may yet be refunded. A sale that the paying ledger has already taken up when the cash is put in can still settle. Its cash goes towards the next action.

That first fix still overpaid, as a review found: 520 for an action of 370. It took an action's whole amount for what it lacked, though an old ticket or an earlier sale had raised some of it. What it lacks now leaves out the cash that it could take already. And vouchers are set aside as soon as none is locked or sought, without waiting for the next sale. The model does not have this second step.

The model showed what this costs. Cash that is put in by hand names no action, so one with a sound paying ledger can take it. Its vouchers used to be sold then, which paid the action that the cash was meant for. Now that action waits until the sound paying ledger passes on what it was spared. A ledger cannot tell the two cases apart, and a wait can be mended, while a second payment cannot.

## Test

`DividendTest.vouchersThatWerePaidByHandAreNotSoldForTheSameLedgersNextAction` and `...ForAnotherLedgersAction`. `norForALargeOne` and `whatWasRaisedBeforeAnActionIsPaidByHandGoesToTheNext` show the second fault. The model finds the first without `OWN_NEED`.
