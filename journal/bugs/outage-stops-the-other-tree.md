# While one root is down, dated transfers in the other tree expire

## Found by

The tester of the fixes to time and funds. 0.2.0 has the case of shares too. That of a fund's payments came with `60cbc6a3`.

## How it showed

With the cash root down, 200 funded transfers of shares fell due, and every fifth receiver was on hold. None of the other 160 settled (cash-outage-stops-share-transfers). With the depository down, about 100 of a fund's 320 covered payments expired, where 0.2.0 settles all (securities-outage-stops-payments).

## Cause

By reading: an institution reports its stalled link in one tree as lag, and that holds back its fund's crowd in the other. The case of shares has not been traced.

## Fix

None yet.

## Test

`KnownIssuesTest.datedTransfersOfSharesSettleWhileTheCashRootIsDown`, in `ledger`. It is expected to fail.
