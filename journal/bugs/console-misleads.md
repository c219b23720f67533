# The console words some outcomes wrongly

## Found by

A tester of the console, in a real browser, at `f7c1955e`. Each fault was seen once.

## How it showed

- A cancel that was in doubt says that it has taken effect when the instruction expired, and speaks of an attempt where a matched trade awaits its counterparty's cancel.
- Enter in the log's date switches on the rule of four eyes. Enter in a cut-off downloads the fails.
- An upload counts rows that await approval as accepted, and a sale that has missed its cut-off moves to "On course".
- A request that was never sent says only that a read could not be proved fresh. Accepting an allegement that a colleague has accepted speaks of a reference in use.

## Cause

`judge` and `CANCEL.done` in `controls.js`, and `tally` in `upload.js`. The others are not traced.

## Fix

Not made, and not tried.

## Test

None.
