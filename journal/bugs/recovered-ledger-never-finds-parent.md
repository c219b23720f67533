# A recovered ledger never found a parent that had moved

## Found by

A tester of the operator's tools, on real processes of `0593de84`.

## How it showed

`recover --hosts` said "serving, with nothing lost", but the link to the custodian stayed stalled, with one trade half booked. `--neighbour-card` was then refused, since the replicas answered.

## Cause

The custodian's new card was only on the lost machines, so each end dialled the other's old addresses. The command waited for the keeper and the referee, and looked at no link.

## Fix

A leader's `condition` marks a neighbour that it has not heard from as `silent`. A ledger that has moved waits for its parents, and the command names any silent child, which may be the next to be recovered. `--neighbour-card` gives running replicas the card, and replaces nobody.

## Test

`DisasterTest.aRunningLedgerTakesANeighboursCardAndKeepsItsReplicas`. Only the tester's script has shown the wait for a parent.
