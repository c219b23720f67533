# A spaced number was read as a thousand times itself

## Found by

A check of a desk's day.

## How it showed

USD `1 000,000`, from a sheet with a decimal comma, settled for 1,000,000.00.

## Cause

Each gap of a number could be a different character, so the space and the comma both passed as grouping. The test for two readings was a pattern with no room for a gap, and the first reading won.

## Fix

All gaps of a number are of one kind. Two readings are now found by comparing them.

## Test

`CsvInstructionsTest.readsNumbers`, and `RandomCsvTest`.
