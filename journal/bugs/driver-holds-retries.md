# The benchmark's driver held a retry until after its deadline

## Found by

Three runs of `full-auction` by name, at `bfab248c`.

## How it showed

In each, three parties at the largest fund were refused after their deadlines, and so the run failed. The workload has just three buyers there who have a ticket and fall due in the burst.

## Cause

The driver put a retry at the back of its queue for that ledger, behind hundreds of thousands of fills. So it did not try again until its deadline had passed, though the manual says that it tries each second.

## Fix

A retry goes ahead of that queue. What is offered, and what is checked, are the same.

At first a buyer with a ticket went ahead on its first try too, which made the run easier. It waits its turn again. `medium-auction --rate 700` by name then told nobody late in one run. `full-auction` has not been run since.

## Test

`SendQueueTest.oneThatIsSentAgainDoesNotWaitBehindABurst`.
