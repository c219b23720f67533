# A keeper's pause stopped a ledger that had covered without its referee

## Found by

A tester of our fixes, on real processes.

## How it showed

After a pause of one second, the ledger confirmed no write until the referee was back.

## Cause

It gave its keeper up by a turn that nobody could grant. Only a ledger whose last turn was granted made sure of its referee first.

## Fix

One with a provisional turn does so too, and meanwhile tries its run again. If the keeper restarts, its clients still wait for the referee: a closed run may mean that other machines have taken over.

## Test

`AbsentRefereeTest.aKeeperThatPausesMeanwhileCostsOnlyItsPause`.
