# A priority was lost in a stall

## Found by

A check of bounds.

## How it showed

A funded purchase of priority 9 waited for its stalled custodian. A later payment of priority 0 took its cash, and it expired.

## Cause

A lien was taken only after a failure, or where others already waited.

## Fix

An instruction takes its lien whenever it is set aside: for a stall, for room among the unmatched, or in a crowd.

## Test

`ReservationTest.oneThatWaitsOutAStallKeepsItsCash` and `NaiveWaitingTest`.
