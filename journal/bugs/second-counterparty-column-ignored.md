# A row that named two counterparties settled with the first

## Found by

A tester of files and messages.

## How it showed

`Counterparty Name` said birch and `Counterparty BIC` said cedar.

## Cause

Names of different kinds were never compared.

## Fix

The ledger's cards compare them, and an LEI beside a sese.023's id too. A name that is on no card cannot be judged, unless it is a code and the other name's card lists only other codes. `--check` has no cards.

## Test

`FilesByNameTest.twoNamesForTheCounterpartyAreComparedByTheCards`.
