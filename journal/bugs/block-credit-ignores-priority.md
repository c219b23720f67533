# One credit funded a lower priority ahead of a block

## Found by

A check of the clients' record.

## How it showed

A credit to two accounts could fund a block of priority 9 or a purchase of priority 0. The order of its allocations decided which.

## Cause

Each account's line was reviewed alone, and a block took its lien only after it had been told of its funding.

## Fix

A change only marks its line. One review then funds across all marked lines by priority, takes each lien as it goes, and wakes nobody until it has done so.

## Test

`ReservationTest.oneCreditGoesToAHigherBlockInWhateverOrderItNamesTheAccounts`.
