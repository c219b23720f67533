# A revocation by BIC refused its own copy

Found by a tester of clients.

## How it showed

A copy of a revocation that had acted got 422. A new instruction with that BIC was told to add a card, and not that the card was revoked.

## Cause

A revocation dropped the card's aliases.

## Fix

They go on meaning the revoked counterparty, until it gets a new card or another card takes them.

## Test

`NamedPartyTest.aRevokedCounterpartyIsStillKnownByItsBic`.
