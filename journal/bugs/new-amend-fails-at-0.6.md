# This release's `amend` fails at a ledger of 0.6.0

## Found by

A tester's script, `mixed/new-amend-fails-at-0.6`.

## How it showed

`amend` got `unknown_field` from a ledger that had yet to upgrade. The command of 0.6.0 works there.

## Cause

Since [a fix](console-amend-undoes-reallocation.md), `LedgerClient.amend` always sends `seen_reallocation`, which 0.6.0 does not know.

## Fix

None yet. The changelog says to upgrade the ledger first.

## Test

Only the script, which is in `finds/`.
