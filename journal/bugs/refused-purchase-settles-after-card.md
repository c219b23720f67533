# A refused purchase settled once a card was added

Found by a tester of the core.

## How it showed

A buyer by ticket named its seller by a BIC that was on no card, and got 422. The card was added, and an earlier copy then paid.

## Cause

That refusal was taken for one that cannot change, and so was not remembered.

## Fix

It is remembered, so the corrected purchase must be a new try. The manual now lists it, with the others that it had left out (`unknown-counterparty-uses-up-reference`).

## Test

`DeskByNameTest.aPurchaseThatWasRefusedForAnUnknownBicStaysRefusedOnceACardHasIt`.
