# A settled trade could not claim its legs once its counterparty was revoked

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

The runbook has the revocation entered again first, so the legs stayed in suspense.

## Cause

A copy was judged by the card as it is now.

## Fix

A revocation does not refuse what is known to have settled. A trade that settled by its guess is found only with the card, so an operator must allocate that one.

## Test

`RebuildOpenMatchesTest.aSaleClaimsItsLegsThoughItsBuyerWasRevokedAfterwards`.
