# The liens of sales with no buyer add up

## Found by

The tester of the fixes to liens and memory, in one run with no control.

## How it showed

Three dated sales of different priorities had no buyers. A covered transfer behind them, with 10.5 s to go, expired.

## Cause

A lien [now lasts](lien-lapses-before-reply.md) 1.75 s, and each takes its own in turn. With that change the wait in `ReservationTest` went from 2 to 2.5 s, which is past the promised 2 s.

## Fix

None yet.

## Test

`AbsenceTest.severalSalesWithNoBuyerKeepTheSharesNoLongerThanOne` is expected to fail.
