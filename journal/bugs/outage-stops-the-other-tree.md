# While one root is down, dated transfers in the other tree expire

## Found by

The tester of the fixes to time and funds. 0.2.0 has it too.

## How it showed

With the cash root down, 200 funded transfers of shares fell due, and every fifth receiver was on hold. None of the other 160 settled (cash-outage-stops-share-transfers). The tester also wrote a case for payments while the depository is down (securities-outage-stops-payments).

## Cause

Not yet traced. A crowd's pace probably follows the lag of both trees, whichever its members use.

## Fix

None yet.

## Test

`KnownIssuesTest.datedTransfersOfSharesSettleWhileTheCashRootIsDown`, in `ledger`. It is expected to fail.
