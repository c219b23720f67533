# An allegement is listed after its instruction has expired

## Found by

Seed 8714248 at 57aff34f9.

## How it showed

An institution came back from an outage, and passed its fund an offer whose instruction had expired half a second before. The fund listed it as an allegement.

## Cause

An allegement lapses by a timer, which runs only with the next entry.

## Fix

The list leaves out what has lapsed.

## Cost

None.

## Test

`StaleAllegementTest.anOfferThatArrivesAfterItsInstructionHasExpiredIsNeverListed`. The seed passes at 57aff34f9 with this fix added.
