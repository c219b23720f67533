# Books from before the first message were served

## Found by

The tester of replicas.

## How it showed

On data from set-up, with the parents away, a fresh read gave 0 for 1500. Three empty disks did the same.

## Cause

The guard asked the books that might be old whether they had a past, and took term 0 for a new ledger.

## Fix

Every start of a whole group waits for its parents, the first included.

## Test

`UnheardParentTest.booksFromBeforeTheFirstMessageAreNotServedFrom`.

## Cost

A new ledger serves only once its parents have answered, or an operator has vouched. A newcomer must be admitted first.
