# A slow clock refused sales on an idle network

## Found by

A check of clocks.

## How it showed

25 s after a short stall, the slow replica refused 268 of 300 sales as `overloaded`.

## Cause

The overload filter compared the machine's clock with the end of a queue in the log's time.

## Fix

It is given the agreed time.

## Test

`LogTimeTest.aReplicaWithASlowClockRefusesNoSaleLongAfterAQueue`.
