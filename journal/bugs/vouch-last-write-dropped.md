# A misdirected page passed for an unwritten one

## Found by

A check of replicas and disks.

## How it showed

An earlier page of the segment lay over the last batch. There was no warning, and after `vouch` the move was lost.

## Cause

Any sound page with an unexpected mark was taken for the remains of the file's last use.

## Fix

A page that bears the salt of any segment still in the log is damage.

## Test

`DamagedTailTest`, with `MISDIRECTED_PAGE`.
