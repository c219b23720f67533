# A funded crowd never settled

## Found by

A check of bounds.

## How it showed

3,000 funded trades had one date, and each side had room for 768 EXPECTs. The buyer had instructed them in the opposite order. All expired.

## Cause

Each side gave its room to its oldest, and an EXPECT that found no match never gave it up. The two sides' first 768 had no trade in common.

## Fix

Those who wait for room start in an order that both sides can work out. Every 2 s of the log's clock, a round begins at a new hash and withdraws some EXPECTs that are still unmatched.

A fixed order by hash would not do, since absentees at its head would keep the room. Nor would sending the withdrawn to the back: two sides that went round at one speed might never meet. Both of those were reasoned, and not run.

## Test

`GridlockTest`.

## Cost

While some wait for room, up to 1,000 EXPECTs are withdrawn every 2 s, and any attempt on its way to one of them is retried.
