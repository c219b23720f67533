# Refunded bids earned a larger need a turn

## Found by

A check of bounds.

## How it showed

With 900 in an account, 16 bids of 100 were refunded. A need of 1,000 then got the next credit ahead of a need of 950.

## Cause

Every lock counted as having passed those who waited, and no refund took that back.

## Fix

A lock counts when it is paid. A refunded one counts only if the balance covers somebody who waits, or bids that are refunded for ever could starve a trade.

## Test

`ReservationTest.refundedBidsEarnALargerNeedNoTurn`.
