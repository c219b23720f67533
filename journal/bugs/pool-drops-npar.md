# A pooled trade that refused parts goes in them

## Found by

Testers' scripts, `mixed/pool-drops-npar` and `messages/pool-of-one-ignores-npar`, at 57aff34f9.

## How it showed

A buyer that said `NPAR` got nine final parts. It took a pool of one message, or one that was reallocated to one account.

## Cause

The block was built with none of its messages' rules on parts, and only having several accounts kept it whole.

## Fix

An order that was gathered refuses parts, and stays gathered through every later version. That covers open blocks of 0.6.0 too, unless they have already offered parts, or that release has changed their shares.

## Cost

A pool of one cannot go in parts even if it says `PART`.

## Test

`PoolsTest.aPoolOfOneNeverGoesInParts`.
