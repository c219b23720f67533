# A backup of empty books replaced the last good one

## Found by

A check of restores, by reading.

## How it showed

A ledger that has lost its machines can start as a new one. A routine `backup` then wrote its empty books over the only copy of the real ones.

## Cause

`backup` replaced whatever had the name.

## Fix

It keeps a file that holds a later position of the same ledger, unless that is known to be another network's, and exits 1.

## Test

`ShutOutTest.aBackupOfEarlierBooksDoesNotReplaceALaterOne`.
