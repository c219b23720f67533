# A paused block let instructions on its other accounts expire

## Found by

The contests of `NaiveWaitingTest`.

## How it showed

A block with a priority and an hour to go paused for minutes. A covered payment of a lower priority, on the block's second account, expired meanwhile.

## Cause

A pause is cut short for the urgent instructions in its own line. A block stands in the line of one account, but its lien covers them all.

## Fix

A line also hurries the paused holders of liens on its account, wherever they stand. They start at least 4 s before the waiter expires, which leaves time for their liens to lapse.

## Test

The contests of `NaiveWaitingTest`.

## Cost

Such a pause is shorter, and hides less.
