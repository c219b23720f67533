# A backup from before a ledger's last trade never serves

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

The restored ledger hears that its neighbours are ahead, and stays frozen. Its legs stay unbooked, and the ledgers below it keep their locks. A root's backup is old within a second.

## Cause

The neighbours know the omnibus's movements, but not which accounts they belong to, and they drop messages once those are acknowledged.

## Fix

The ledger is [rebuilt](../rebuilding.md) from its neighbours' postings. What it cannot place goes to suspense, where instructions that are sent again claim it.

## Test

`RebuildTest`, `LostBooksTest` and `RebuildRunbookTest`.
