# A payer locked its funds for days before its ticket's date

## Found by

A tester, by reading the code.

## How it showed

A payer that stated no date locked every 4 s until the date in its ticket.

## Cause

A taker starts by its own date, and a payer can ask only by locking.

## Fix

A payer waits for its ticket's date too, and is `scheduled` until then.

## Test

`BusinessDaysTest.aPayerLocksNothingBeforeADateThatOnlyItsTicketHas`.
