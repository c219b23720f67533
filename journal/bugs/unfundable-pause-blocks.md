# A pause that could no longer be paid blocked others

## Found by

A check of bounds.

## How it showed

A payment of 1,000 paused, and 500 was moved out. A new payment of 100 stayed short, with 500 available.

## Cause

No debit reviewed a line, so a pause or a lien kept its whole need.

## Fix

A debit marks the line too. A pause or a lien that the balance no longer covers ends, and the instruction is short again. It draws a new pause when it is next funded, since the old end would point to the credit. A paused block of priority 0 takes a lien only so that debits find it, and does without once the ledger is 75% full.

## Test

`ReservationTest.aPauseEndsWhenTheAccountCannotPayIt`, `soDoesThatOfABlockWhicheverAccountIsEmptied`, `butNotOnceTheAccountCannotPayIt` and `NaiveWaitingTest`.

## Cost

Two look-ups for each debit, while anybody waits or has a lien.
