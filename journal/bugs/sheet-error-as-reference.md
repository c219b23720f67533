# A spreadsheet's error was taken for a reference

## Found by

A check of a desk's day.

## How it showed

`#NV`, `Err:502` and `1.23457e+17` each opened one sale again. A reference that ended in U+200B was refused only by the ledger, after the other rows had been carried out.

## Cause

The list of errors was English Excel's, and the exponent had to be a capital.

## Fix

Errors are told by their shape, in any language. A file's references are held to the ledger's whole rule before any row is sent.

## Test

`CsvMeaningTest.aReferenceThatWasDamagedIsRefused`.

## Cost

A CSV reference that starts with `#` needs a digit.
