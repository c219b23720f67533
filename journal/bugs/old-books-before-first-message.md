# Books from before the first message were served

## Found by

A check of replicas.

## How it showed

On data from set-up, with the parents away, a fresh read gave 0 for 1500. Three empty disks did the same.

## Cause

The guard asked the books that might be old whether they had a past, and took term 0 for a new ledger.

## Fix

Every start of a whole group waits for its parents, unless the ledger [is new](new-ledger-serves-nobody.md).

## Test

`UnheardParentTest.booksFromBeforeTheFirstMessageAreNotServedFrom`.
