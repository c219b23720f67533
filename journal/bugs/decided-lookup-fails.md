# A look-up of a decided trade failed

## Found by

A check of clients.

## How it showed

A buyer that was cut off from the depository had booked its cash leg. A look-up waited 4 s and failed with `not_fresh`, though the ledger knew the outcome.

## Cause

A decided trade was spared the wait for its parents only once it was overdue.

## Fix

It waits a second for the other leg, and is then answered from this ledger's books, as [`overdue`](../a-leg-to-come.md), in words that say that the trade has settled. With no wait at all, a healthy ledger would show one leg to a client whose counterparty had already been shown both.

## Test

`LookUpTest.aTradeWithOneLegBookedIsAnsweredThoughNoParentIs`.
