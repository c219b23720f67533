# A seller's sese.023 lost its allegement

## Found by

A tester of files and messages.

## How it showed

The acceptance got a ticket, and the alleged trade never settled.

## Cause

The marks were read only once the message was known to go by name.

## Fix

`ALLEGEMENT/` and `AMENDMENT/` are read first, and select matching by name as they do in JSON.

## Test

`FilesByNameTest.aSellersMarkSelectsIt`, and `OneOrderTest`, which sends 600 drawn requests by every way in.
