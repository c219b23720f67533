# A fund on empty disks confirmed an old backup

## Found by

A check of the operator's tools.

## How it showed

An institution and its fund lost their disks. The runbook's `up` started the fund empty, and it confirmed a backup that lacked a settled transfer of 400 shares. All 10,000 could be moved.

## Cause

Only a neighbour that was ahead counted against a backup, and an empty ledger took itself for a new one that serves.

## Fix

An answer with fewer messages than the neighbour once acknowledged is from no witness. That misses a link that was unused at the backup. So an enquiry says whether its sender is restored, and a ledger that looks new and has not heard its parents is then no witness. Nor is a restarted parent, until it has heard its own.

Treating every restarted fund as no witness would be stricter, but then stopping a whole site to restore one ledger would need an operator's word for each fund.

## Test

The replica's `RestoreTest.aChildThatStartsOnEmptyDisksConfirmsNothing`, with a used and an unused link.
