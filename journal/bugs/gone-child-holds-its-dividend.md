# A rebuilt custodian cannot book the dividends of a child that has gone

## Found by

Rebuilding the old custodian after a `leave`, on real processes at `42a6e637b`, with the child closed and switched off.

## How it showed

Seven dividends that the child had been paid showed as `due`, and 61 of its sales of vouchers waited in suspense for funds. `excuse` and `confirm` changed nothing. `close` was refused, and so was a fresh read of the custodian's totals. No account was paid twice. Within seconds of the child's start, all was booked and it could be closed.

## Cause

Books that have gone back credit each child's vouchers again, but only over an open link (`Certainty.ofChild`). The depository's testimony has the child's sales, which cannot be debited before that credit.

## Fix

A closed child whose position is zero holds up no payout. At a custodian, `confirm` credits a child that the rebuild has gone on without. The depository has witnessed all that such a child settled, and a link that opens again is sent every `PROCEEDS`. The model does not have this step.

The depository and an institution may have no other witness than the child, so they still wait for one that has a position.

## Test

`CloseChildTest.evenIfThatBackupIsFromBeforeItsLastDividend` and the test after it, and `DividendRebuildTest.aChildThatWasCreditedInItsAbsenceIsPaidOnceWhenItReturns`.

`KnownDividendIssuesTest.aRebuiltDepositoryFinishesADividendWithoutAChildThatHasLeft` shows what is still open, and is expected to fail.
