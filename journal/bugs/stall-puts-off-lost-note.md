# A stall puts off the repeat of a lost note for twenty seconds

## Found by

The simulator, with seed 501995 on `422dd3ca`.

## How it showed

A funded trade by name, with eleven seconds in hand, expired for both parties.

## Cause

We first suspected a guess, but neither side had an id. The two ledgers called each other at once during a failover, and the seller wrote to boxes that the buyer had just shut. The channel allows for such a loss.
But it adds eight lags to the time of its next repeat, and the failover's lag made that 19.5 s. The lag was over a moment later, and nothing brought the repeat forward.

## Fix

A channel whose repeat a lag has put off looks again each second, and goes by the lag as it is then. With only this change on `422dd3ca`, the note is repeated after 6.7 s and the seed passes.

## Test

`ChannelTest.aNoteThatIsLostInAStallIsRepeatedSoonAfterIt`.
