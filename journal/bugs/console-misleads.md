# The console words some outcomes wrongly

## Found by

A tester of the console, in a real browser, at `f7c1955e`. Each fault was seen once.

## How it showed

- A cancel that was in doubt says that it has taken effect when the instruction expired, and speaks of an attempt where a matched trade awaits its counterparty's cancel.
- Enter in the log's date switches on the rule of four eyes. Enter in a cut-off downloads the fails.
- An upload counts rows that await approval as accepted, and a sale that has missed its cut-off moves to "On course".
- A request that was never sent says only that a read could not be proved fresh. Accepting an allegement that a colleague has accepted speaks of a reference in use.

## Cause

The page guessed from the status alone, and neither the answer file nor the listing's counts said more. Two dialogs have two actions in one form, and a browser presses the first. Only one of the three reads before a write said that nothing was sent.

## Fix

Each notice is worded from the state. The answer file has `awaits_approval`, and a listing has `carried`. In every form, Enter presses the button after its field. A search falls back on the record of actions, which has the moves that were rejected or failed.

## Test

In a real browser: `ConsoleApprovalsTest`, two cases of `ConsoleControlsTest`, and three of `ConsoleMatchingTest`.
