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
  Nearly all of those were taken before the slowdown, or in its first half second, so no refusal could have known of it.
- Behind a slow bank, with nine sellers in ten on hold, the refused came back together whenever the lag had gone, and up to 360 expired. After an overload such a trade is now judged by the rate even with no lag, and none expires at three to seven times the capacity.
  At ten and fifteen times, 39 and 94 of the first second still do, where none had. To demand 10 s in hand left 8 and 25, but lost 8 at a lower rate, and was not kept.
- Dated trades by name need notes, and cannot be refused. With their deadline 20 s after their date, while others offered twice the capacity, about 800 to 900 of 2,000 expire.
  They were all taken before the overload began. We tried counting them in the line that new trades are judged by. That still lost 744 with ids and 967 without, and 439 and 586 if each counted a hundred times.

## Test

`OverloadTest.norDoesOneBetweenTwoDesks`, and the cases by name there, in `OverloadByNameTest` and in `AuctionTest`. `norDoesOneAtATenth` and `norDoSlowerOnesWithNoId` are expected to fail.
With [wide notes](../wide-notes.md), the spell at a fifth, the floods behind a slow bank and the date in an overload lose none.
