# Two desks' claims waited for each other

## Found by

The simulator, in 1 of 160 fresh disasters.

## How it showed

Both roots and both parties of several trades were lost. Three claims of purchases got `overloaded` for good, and the depository listed them as `settled, amount claimed by`.

## Cause

Every record of those trades' shares was lost, so the depository waited for the sellers' claims.
The manual had a desk claim what had no outcome only once all that it was told had settled was answered. Two desks had each bought from the other, and each had heard of its purchase but not of its sale. So each held back the claim that the other was waiting for.

We first guessed that the simulated operator had failed to decide. It could have ended the wait, but only on the buyers' bare word, with both sellers at hand.

## Fix

The order matters only between instructions with one ticket or common id. While a claim waits, its desk now holds back only those.

## Test

`LostBooksTest.desksDoNotWaitForEachOthersClaims`.
