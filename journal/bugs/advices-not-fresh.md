# Advices lacked a trade that had settled

## Found by

A check of clients.

## How it showed

With the buyer's ledger cut off, its advices answered 200 without a trade that the seller had been told of.

## Cause

They were read like events, which ask no parent.

## Fix

A page that reaches the newest event asks both trees, and reads on.

## Test

`RefusedMeansNotDoneTest.advicesThatReachTheNewestEventAreFresh`.

## Cost

The last page fails while a parent is cut off, unless it is asked for as it stands. Earlier pages, and events, still answer.
