# A trade that settled on an extended day kept its fail

## Found by

A tester of the clients, on real processes.

## How it showed

A sale missed the cut-off, the day was extended, and the sale settled on it. `fails` still listed it, if it had meanwhile matched a purchase with a deadline, or been amended to another day and back.

## Cause

A fail was withdrawn only for an instruction that was still carried from day to day, and only if its present version had failed.

## Fix

One rule now withdraws it, whatever the deadline and whichever version failed.

## Test

`BusinessDaysTest.evenIfTheSaleHasSinceMatchedAPurchaseWithADeadline`, and the test after it.
