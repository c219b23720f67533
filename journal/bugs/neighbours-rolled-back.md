# Two restored neighbours confirmed each other's old books

## Found by

A check of upgrades and restores.

## How it showed

An institution and its fund were restored from backups that lacked a settled transfer. Both served, with 10,000 and 10,000 shares in place of 9,600 and 10,400.

## Cause

A restored ledger answered a neighbour once its other links were confirmed. An internal transfer moves no other link, and a fund has none.

## Fix

An answer says whether it is from a witness, and only a witness confirms a link. See [restore witnesses](../restore-witnesses.md).

## Test

`RestoredTogetherTest.anInstitutionAndItsFundDoNotConfirmEachOthersOldBooks`.

## Cost

An institution and its fund that are both restored need `excuse`, even from current backups. Neighbours must upgrade together.
