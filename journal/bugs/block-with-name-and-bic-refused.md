# A block was refused if only its first row had a name and a BIC

## Found by

A tester of the clients, on real processes of `0593de84`.

## How it showed

The whole file was refused, since the second row "differs from row 2 of its block".

## Cause

Later rows took the first row's name without its BIC, and only the BIC was on a card.

## Fix

They take all its names.

## Test

`FilesByNameTest.aBlocksLaterRowsTakeTheNameAndTheBicOfItsFirst`.
