# A restore let a revoked key back in

## Found by

A check of privacy and access.

## How it showed

After a restore the ledger's own card was back at edition 0. A process with a revoked key joined, and copied the books.

## Cause

Cards were kept only in the data directory, which a restore replaces. A local network hid it, since there the commands write into the processes' folders.

## Fix

Cards are also kept in `known/` and in backups, and a neighbour shows an operator its own. The newest wins.

## Test

`ShutOutTest.aRestoreForgetsNoRevocationWhileAnyRecordOfItIsLeft` takes those sources away one by one.

## Cost

Backups have version 3, which 0.2.0 does not read.
