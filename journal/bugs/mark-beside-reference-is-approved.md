# A row that was marked beside its reference was approved

Found by a tester of clients.

## How it showed

`approve --file` booked a move whose `reference` cell read "m1 DO NOT APPROVE".

## Cause

Only the `what` cell was compared with what was waiting.

## Fix

Every cell is compared. One that looks like a number or a date may be respelt as another, since spreadsheets do that.

## Test

`ConsoleOversightTest`, in `aMarkedFileApprovesNothing`.
