# A vouch was taken for empty disks

## Found by

A tester of the keeper, on real processes.

## How it showed

Replicas started empty while the keeper was down, and each vouch succeeded. When the keeper came back with everything, they never loaded it.

## Cause

A vouch waived the keeper before it looked at the marks, and for the life of the process.

## Fix

Under [one rule](../one-rule-for-a-start.md), a vouch is refused for a disk that is empty, damaged, or behind any mark or the keeper. A replica goes on asking the keeper until it may join.
So with most disks empty, a keeper that is gone must be started again, if only with no data.

## Test

`LostDisksTest.aVouchForEmptyDisksIsRefusedAndTheyLoadOnceTheKeeperIsBack`, and `EveryStartTest`.
