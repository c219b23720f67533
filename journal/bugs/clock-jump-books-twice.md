# A jump of the clocks forgot references

## Found by

A check of clocks.

## How it showed

Two of three clocks ran 25 hours ahead for a few seconds. Ten seconds after a move, its look-up was 404 and its repeat was paid again.

## Cause

The log's time could take a step of any size, and the archive forgot by it.

## Fix

Outcomes and postings are forgotten by a [clock of their own](../forgetting.md), which takes no long step. That holds even if the log does take the jump; [clock-ahead](clock-ahead.md) is about keeping it from doing so.

## Test

`RetentionTest.aJumpOfTheClockForgetsNoReference` and `aJumpOfTheClockDropsNoPosting`.

## Cost

An idle ledger that holds outcomes writes an entry every half hour. Things are kept a twenty-fourth longer.
