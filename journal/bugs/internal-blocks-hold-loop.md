# Plain instructions settled a crowd of internal blocks in one entry

## Found by

The simulator's check of work, in its first run.

## How it showed

A hundred internal sales of 1,000 allocations each waited for dated buyers with one account each. One tick then looked at accounts 1.3 million times, where 330,000 are allowed. A thousand would have fitted in that tick.

## Cause

A pace counts the weight of the instruction that it starts. Where the ledger itself decides, the other side locks and settles in the same step.

## Fix

Such a start counts as its larger side. On a date it goes by the pace of retries, since the pace of dates is shared with expiries, which must not be put off. The same tick now takes 130,000 looks.

## Test

`BlockCrowdsTest.internalOnesFallDueAndAreDecidedInTheSameEntries`.
