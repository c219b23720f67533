# A payment by name was open again though it had settled

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

Its debit stayed in the cash root's suspense, and it could have been paid again.

## Cause

It knew only its offer. The root held the payment under another hash, and answered `UNSEEN` before the ruling.

## Fix

During a quarantine, a search by offer waits while anything is held. Such instructions match later.

## Test

`RebuildByNameTest.anOffersSearchWaitsForTheRulingOnItsTrade`.
