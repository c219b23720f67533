# One read of a balance tree exhausted the heap

## Found by

A check of bounds.

## How it showed

A tree of 401 pages, over groups with 3,000 securities each, killed the replica.

## Cause

The request was bounded by its limit times its pages, but every page has all its totals and one whole row. The quota counted at most one page's worth.

## Fix

Totals and rows count against one budget for all the pages, and past it the request gets 413. The quota counts the answer's true size.

## Test

`LargeAnswersTest.aTreeOfTooManyHoldingsIsRefused`.
