# Every replica lacks old postings that the keeper has

## How it showed

One replica was still fetching old postings, with the alarm `history_incomplete`, when the other two disks were emptied. All three then lacked those postings for good, and statements gave 503.

## Cause

A replica serves, and gives copies, before its old postings have come. The two empty disks copied from it, and not from the keeper. `PageRepair` asks only peers for a missing page, and gives it up once they all lack it.

## Fix

It is open. A page that no peer has should be asked of the keeper. Emptying all three disks and running `recover` brought the postings back.

## Test

The replica's `KnownIssuesTest.oldPostingsComeFromTheKeeperWhenTheOnlyDiskLeftLacksThem` is expected to fail. `theyDoOnceThatDiskIsEmptiedToo` passes.
