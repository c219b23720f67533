# A fund's unmatched sales shut out its institution's own

## Found by

A check of bounds.

## How it showed

An institution's accounts took 78% of its memory limit. Its fund's unmatched sales took that to 96%, and its own sale got 429.

## Cause

The room for children's EXPECTs was reckoned from the whole limit, for each tree.

## Fix

It is reckoned from what the book leaves below 95%. The book's size counts in thirty-seconds of the limit, since a child is told its share. What is free would not do: it shrinks as EXPECTs arrive, and would tell a child more.

## Test

`MemoryLimitTest.aFundsUnmatchedSalesLeaveRoomAtAnInstitutionThatIsFullOfAccounts`.

## Cost

A ledger with a large book gives its children less room.
