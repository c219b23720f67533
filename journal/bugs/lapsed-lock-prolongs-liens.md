# A lapsed lock prolonged unrelated liens

## Found by

A check of the fixes to time and funds, by reading. 0.2.0 does not have it.

## How it showed

On bare ledgers, a purchase of priority 9 with an absent seller kept its cash from a payment for about 5 s instead of under 2, because another trade's lock had lapsed meanwhile. A steady run of lapses would have kept it until the deadline.

## Cause

Any lock that came back after its cut-off counted as a stall of the whole ledger's route, though only its own counterparty may have been cut off.

## Fix

Each instruction remembers its own last lapse. Only a stall that a link or a PONG reports counts for the others, and only on that route.

## Test

`ReservationTest.anotherInstructionsLapsedLockProlongsNoLien`.
