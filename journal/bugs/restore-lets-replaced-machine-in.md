# A restore let a replaced machine back in

## Found by

A check of the operator's tools.

## How it showed

The old machine started before its successor, became a follower and committed a write.

## Cause

Cards were kept only in the data directory, which a restore replaces.

## Fix

Cards are also kept in `known/` and in backups, and a neighbour shows an operator its own. The newest wins.

## Test

`ShutOutTest.aRestoreForgetsNoRevocationWhileAnyRecordOfItIsLeft` takes those sources away one by one. A move is part of the same edition.
