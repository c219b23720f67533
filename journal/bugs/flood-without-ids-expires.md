# With no common ids, a flood is accepted and then expires

## Found by

A tester of matching by name.

## How it showed

Two desks sent 101,000 funded trades in 30 s. None was refused, and 19,779 settled.

## Cause

A pair's channel carries 255 notes in a round trip. No link lags when it is full, and lag was all that the pacer looked at.

## Fix

The pacer [counts the wait for the channel](../pacing-notes.md), and refuses what it cannot carry.

**Part is open,** after [a second attempt](../last-retries.md). Both parties are told, and nothing stays locked.

- If the network is overloaded with such trades and then becomes five times slower, one or two in 9,000 expire. With commits of 750 ms it is about a twelfth, since notes and an attempt then take longer than they have.
- Behind a slow bank, with nine sellers in ten on hold, up to about 200 expire. `andThatWithNoIds` shows it.
- Dated trades by name need notes, and cannot be refused. With their deadline 20 s after their date, while others offered twice the capacity, 491 of 2,000 expired with ids and 1,043 without.

## Test

`OverloadTest.norDoesOneBetweenTwoDesks`, and the cases by name there, in `OverloadByNameTest` and in `AuctionTest`. `norDoSlowerOnesWithNoId` and `aDateThatOpensOnANetworkThatOthersOverload` are expected to fail.
