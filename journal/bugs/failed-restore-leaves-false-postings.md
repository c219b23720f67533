# A failed restore leaves false postings

## Found by

A tester of history and backups, on real processes of `f7c1955e`.

## How it showed

A restore failed on a backup that was cut short, and an earlier backup was restored into the same folder. That replica later took a copy from a peer. Its statements then listed 99,631 moves that the ledger did not have, and lacked as many that it had confirmed.

## Cause

The failed restore left its pages. A copy leaves older postings to be fetched later, and that fetch took any page on the disk whose checksum held for the right one.

## Fix

A restore first deletes the ledger's pages. A copy leaves for later only those places at which the disk holds nothing, and overwrites the rest from its peer before it is installed. Readers, backups and shipments also check each page's link. [Trusting pages](../trusting-pages.md) has the options and the cost.

## Test

`ForeignPagesTest`. Each of its four cases failed before the fix.
