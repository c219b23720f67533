# The benchmark's driver held a retry until after its deadline

## Found by

Three runs of `full-auction` by name, at `bfab248c`.

## How it showed

In each, three parties at the largest fund were refused after their deadlines, and so the run failed. The workload has just three buyers there who have a ticket and fall due in the burst.

## Cause

The driver put a retry at the back of its queue for that ledger, behind hundreds of thousands of fills. So it did not try again until its deadline had passed, though the manual says that it tries each second.

## Fix

A retry, and a buyer who has a ticket, go ahead of that queue. What is offered, and what is checked, are the same.

## Test

`SendQueueTest.oneThatIsSentAgainDoesNotWaitBehindABurst`.
