# A reallocated block takes no new price from a file or an older client

## Found by

A tester's script, `mixed/reallocated-block-cannot-be-amended`.

## How it showed

A block was reallocated. The `amend` of 0.6.0 then gave it a new amount with the present accounts, and got `revision_conflict` each time. A ledger of 0.6.0 accepts that.

## Cause

[The guard for amendments that name no reallocation](console-amend-undoes-reallocation.md) demands the same shares of a block, in `Reallocation.keeps`. A new total rules those out.

## Fix

None yet. To compare only the accounts would let an amendment undo a reallocation that changed only the shares.

## Test

Only the script, which is in `finds/`.
