# With no common ids, a flood is accepted and then expires

## Found by

A tester of matching by name.

## How it showed

Two desks sent 101,000 funded trades in 30 s. None was refused, and 19,779 settled.

## Cause

A pair's channel carries 255 notes in a round trip. No link lags when it is full, and lag was all that the pacer looked at.

## Fix

The pacer [counts the wait for the channel](../pacing-notes.md), and refuses what it cannot carry.

**Part is open.** If the network is overloaded with such trades and then becomes five times slower, under 1% of those that both sides entered expire. With commits of 750 ms it is a ninth. Both parties are told, and nothing stays locked.

## Test

`OverloadTest.norDoesOneBetweenTwoDesks`, and the cases by name there and in `AuctionTest`, which now run with no ids too. `norDoesEitherWithNoIds` and `norDoSlowerOnesWithNoId` are expected to fail.
