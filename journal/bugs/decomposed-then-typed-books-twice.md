# A decomposed reference did not keep out its typed spelling

## Found by

A check of clients and connectors. 0.2.0 has it too.

## How it showed

A move under a reference in NFD, and again as a Vietnamese keyboard writes it, was booked twice.

## Cause

Text in neither normal form was looked for only as NFC.

## Fix

The fix for [respelt rows](respelt-row-booked-twice.md) finds every spelling.

## Test

`SpelledReferenceTest.norAnotherSpellingInNeitherForm`.
