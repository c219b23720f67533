# A move that had been booked lapsed after a restore

## Found by

A tester of rebuilds left it as a lead, from reading the code. A unit test showed it.

## How it showed

A move was waiting for approval when a backup was taken, and was then approved and booked. The backup was restored over a day later. Sent again, the move got `approval_lapsed`, for good.

## Cause

The restored request kept its first day, though nobody could know what had become of it.

## Fix

Each move, issue or redemption that was waiting when the lost span began gets a new day from the end of that span (`Oversight.prolongMoves`). It is in doubt, so an operator decides it.

## Test

`OldBooksTest.aMoveThatWaitsInADayOldBackupCanStillBeApproved`.
