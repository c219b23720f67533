# A row marked NO was approved

Found by a tester who tried other software's faults.

## How it showed

A checker added a column `Approved` to the file of `approvals --out`. `approve --file` paid the row marked `NO`.

## Cause

Only the column `id` was read.

## Fix

A file with a filled cell in any other column, or with an edited `what`, is refused whole. Reading the marks would mean guessing at words and languages.

## Test

`ConsoleOversightTest`, in `aMarkedFileApprovesNothing`.
