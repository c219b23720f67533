# The age of a box chains a pair's trades

Found by a tester of [the one pool of boxes](../one-pool-of-boxes.md).

## How it showed

An institution made 600 trades of its own between those of its three funds. Given the moments of the funds' nine trades, its custodian sorted them into three chains, and got each fund's holding exactly.

## Cause

A pair keeps the four boxes that it was last given, while the pool turns over. So the moment at which a note's box was opened dates that pair's last trade. A chain is a pair, and with one counterparty it is a fund.

## Fix

Open, and none of these has been tried.

| Idea | Obstacle |
|---|---|
| Keep some spare boxes for much longer | A pair's boxes are still all older than its last trade |
| Renew every pair's boxes as the pool turns over | Two notes a pair at each turn, which a busy institution makes every second |
| A pool for each quiet pair to draw on, apart from the busy ones | It turns over too, only more slowly |
| One channel between two institutions, for all their funds | It needs a new kind of card, and a seal inside the seal. It would also end [the leak of doors](doors-show-cards.md), so it is the next step |

## Test

`FundsMailTest.aBoxDoesNotShowWhenItsPairLastSpoke` is expected to fail.
