# A command that names one pooled message changes the whole block

## Found by

A tester's script, `messages/reallocating-one-message-takes-block`, at 57aff34f9.

## How it showed

`reallocate S-1 --account f4` exited 0, and f4 delivered the shares of all three funds. `amend` did likewise.

## Cause

A look-up by a message's `TxId` gives its block, and both commands sent that back under the `PoolId`.

## Fix

They refuse if the look-up's reference is not the one that was given, and name the block.

## Test

`IsoLinkTest.oneMessagesReferenceChangesNoOtherAndThoseThatStayKeepTheirs`.
