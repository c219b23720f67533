# The liens of sales with no buyer add up

## Found by

A check of the fixes to liens and memory, in one run with no control.

## How it showed

Three dated sales of different priorities had no buyers. A covered transfer behind them, with 10.5 s to go, expired.

## Cause

A lien [now lasts](lien-lapses-before-reply.md) 1.75 s, and each takes its own in turn. With that change the wait in `ReservationTest` went from 2 to 2.5 s, which is past the promised 2 s.

## Fix

Trades with priorities now ask for their counterparties together, so their liens run together. One that a stream of such liens holds back gets a [pass](../liens-and-passes.md). A failed bid's 250 ms count towards the lien, and `ReservationTest` waits 2 s again.

## Test

`AbsenceTest.severalSalesWithNoBuyerKeepTheSharesNoLongerThanOne`, `ReservationTest.anotherInstructionsLapsedLockProlongsNoLien`, and the contests of `NaiveWaitingTest`.

## Cost

A trade that asks ahead and finds its counterparty must withdraw, and ask again when the higher lien has gone. A buyer that asks ahead does not bid.
