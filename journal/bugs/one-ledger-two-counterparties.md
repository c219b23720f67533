# One ledger becomes two counterparties at once

## Found by

A tester of the cards, on real processes of `1d586709`.

## How it showed

Birch was revoked, lost its name to cedar, and came back as "Birch Two". Cedar was revoked, and birch's next card had its first name again. Both counterparties were then `open`.
A matched trade with "Birch Two" was cancelled at birch and stayed matched at alder. New ones under that name never matched. Revoking birch's first name left its other card trusted.

## Cause

Only a card that makes a new counterparty was compared with its owner's others. One that continued a revoked counterparty was not.
Birch has one circuit to alder, which moved to the newest key. The counterparty behind that key knew nothing of the other's matches, and denied them.

## Fix

Such a card is refused as renamed while its owner has a card here from after the revocation. An older card does not count, since it belongs to a sibling that shares the ledger's name.

## Test

`CardLineageTest.norIsOneUnderAFormerNameThatIsFreeAgain`.
