# A card of a revoked generation could be added

## How it ended

In 0.6.0 nothing goes by name under a card of 0.4.0, so what this page says of such cards, and their tests, are gone. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## Found by

A tester of the clients, on real processes of `a45120b9`.

## How it showed

After "revoked, up to generation 2", the card of generation 2 was added, and a payment settled under it. So was a card of generation 1 that two later ones had replaced.

## Cause

A revocation remembered only the keys that the ledger held at that moment.

## Fix

It also remembers the generation, for that counterparty and for the ledger that its card names. A card of plainly another ledger counts its own generations, since a ledger with a new key starts at 1.
If either card is of 0.4.0, the new one is taken to be the same ledger's, and its owner must rotate past the revoked generation. The generation 2,147,483,647 still means all that were added. A revocation that 0.4.0 made still covers only the keys that it held.

## Test

`CardLineageTest.aRevocationCoversCardsThatWereNeverAdded` and the case after it.
