# `announce` refused a payment on the evening of the record date

## Found by

A tester's script, `payouts/announce-refuses-evening-payment`.

## How it showed

The command exited 2 for terms that the API took.

## Cause

It checked them by a calendar whose cut-off is midnight in UTC.

## Fix

It leaves the order of a date and a nearby time to the ledger.

## Cost

None.

## Test

`DividendsTest.aWrongAnnouncementIsRefusedAndChangesNothing`.
