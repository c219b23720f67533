# A sese.023 could take no ticket that was due before the cut-off

## Found by

A check of clients and the console.

## How it showed

A buyer's sese.023 with a ticket that was due in an hour got `ticket_mismatch` on `deadline`, which it cannot state. The manual said that the ticket's would be taken.

## Cause

A row with a date and no deadline always got the day's cut-off, so that a buyer with another date is refused. The page had been changed to agree with the API's, and the code had not.

## Fix

Such a row takes the ticket's deadline if that falls on its date. Any other is still a mismatch.

## Test

`MisleadingAnswersTest.aDatedRowTakesItsTicketsDeadlineOnlyWithinItsDate`.
