# A firm's name was taken for another firm's BIC

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

A file with the right BIC, and `Barclays` under `Counterparty Name`, was refused whole.

## Cause

Those eight letters have the shape of a BIC in Laos.

## Fix

A cell whose title calls it a name is never judged as a code. It is still refused if it is on another card.

## Test

`FilesByNameTest.aFirmsNameIsNotTakenForAnotherBic`.
