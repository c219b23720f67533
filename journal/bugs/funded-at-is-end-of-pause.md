# `funded_at` was the end of the pause

## Found by

A check that used the product as a desk would.

## How it showed

A purchase that was funded and paused had no `funded_at`. Once it had settled, `funded_at` was the moment at which its pause ended, so the timeline blamed minutes of waiting on a lack of funds.

## Cause

A party noted the time when it was first free to ask for an attempt, which comes after the pause.

## Fix

It notes the time when it is given its funds. Outcomes that an earlier release recorded keep the time that they had.

## Test

`PauseTest.itSaysWhenItWasFundedAndWhenItsPauseEnds`.
