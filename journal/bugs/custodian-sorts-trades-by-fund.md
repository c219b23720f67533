# A custodian sorted trades by fund

Found by a tester of privacy and four eyes.

## How it showed

From its own log and the omnibus balance, a custodian worked out what each of three funds had bought. Its memory rose by 16,448 bytes for each fund.

## Cause

Each fund opened 256 spare boxes in one burst, and their addresses went up unchanged. A trade's notes then named one burst.

## Fix

An institution has [one pool of boxes](../one-pool-of-boxes.md), from which its funds borrow. A fund's note that gives boxes now waits for one round trip to its institution. Doors are [still opened by each fund](doors-show-cards.md), and [a box's age](box-age-sorts-trades-by-fund.md) still chains a pair's trades.

## Test

`FundsMailTest.threeFundsOpenAsManyBoxesAsOneLedgerWithTheirCards`, and `model/loans.pml`.
