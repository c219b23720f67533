# A pair's first call shows which cards were added together

Found by the review that followed [the leak of spare boxes](custodian-sorts-trades-by-fund.md).

## How it showed

From the code and a test. A fund that adds a directory opens one door for each card, in one burst. A counterparty's first trade by notes calls at one of them.

## Cause

A door's address follows from the pair's key, and must be open before the other side calls. So a custodian can tie each pair's first trade to a burst, and may guess that a burst is a fund. Later trades use pooled boxes. By the code, each fund also opens its doors in a run of its own after a hub is rebuilt, which counts the funds.

## Fix

Open. Delaying doors mixes nothing when funds add cards days apart. A call made as the card is added would part the door from any trade, but costs eight boxes at the root for every idle pair.

One door for a whole institution would end it, and needs a new kind of card.

## Test

`FundsMailTest.aFirstCallDoesNotShowWhichFundAddedTheCard` is expected to fail.
