# A run of guesses with no bids showed a fund

## Found by

Reading the code, and then a test.

## How it showed

Thirty purchases of one fund met a seller that came 300 ms late. Of that fund's next twenty purchases, 3 began with a bid. If a sibling made them instead, all 20 did. A bank sees which purchases bid, so it could sort them by fund.

## Cause

[A buyer stopped bidding](../matching-by-name.md#in-an-auction) while a quarter of its guessed bids came back, and each fund counted its own.

## Fix

The count is deleted. A guess now asks first while the links above it queue for a hop's margin, which all funds see alike. Futile bids do no harm where there is no queue.

These are runs of `bench --by-name` on `medium-auction --rate 700 --seed 7`, with 0.5.0 and only that rule changed. They took turns on 4 cores of a busy machine. The old rule's two runs differ by 13%, so a cost of up to that much can be neither shown nor ruled out.

| Rule | Burst settled in | CPU a trade |
|---|---|---|
| Ask first while this ledger's bids come back | 26.8 s, 30.6 s | 1.18 ms, 1.33 ms |
| **Ask first while the links above queue for 250 ms** | 31.8 s, 31.3 s | 1.34 ms, 1.36 ms |
| Always bid | 26.9 s | 1.23 ms |

Always bidding looked best, but lost 16 trades in `OverloadByNameTest.evenAtManyTimesWhatItsCustodianCanCarry`. So did thresholds of 500 ms, 1 s and 2 s. Another way was not built: the institution counts for all its funds, and tells them in a new message.

In an overload, a guess with little time left still goes by its own ledger's queue too. How long a guess lasts also follows from how its own ledger's have fared. Those are among the [hints in timing](side-channels.md).

## Test

`GuessPrivacyTest`.
