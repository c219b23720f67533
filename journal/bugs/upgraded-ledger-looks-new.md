# An upgraded ledger on empty disks looked new

## Found by

A check of upgrades. No release had it in this form.

## How it showed

At their first start after an upgrade, three replicas whose volumes were not mounted served empty books, and took writes.

## Cause

A process counted as new if it had no note of having run, and earlier releases wrote none.

## Fix

It also needs a mark that only `provision`, `up` and `join` write.

## Test

`NewLedgerTest.aFolderOfAnEarlierReleaseIsNotTakenForANewLedgers`.

## Cost

A new ledger whose folders were written by hand, or by an earlier release, serves only once its parents have answered.
