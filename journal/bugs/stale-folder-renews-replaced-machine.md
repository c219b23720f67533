# A stale folder could let a replaced machine back in

## Found by

Our own review of the fixes to revocation.

## How it showed

In a test: a copy of the operator's folder that had missed a `replace` signed two editions while every process was silent, and renewed the old machine. Its certificate counted again.

## Cause

A certificate counted if its edition's number was at least that of the move, and the stale folder's numbers had caught up.

## Fix

A certificate also states which move gave its machine its place. A folder that has missed the move cannot state it.

## Test

`KeyringTest.norDoesOneCountThatAFolderWhichMissedTheReplacementHasRenewed`.
