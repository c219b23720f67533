# The new rule for run-on numbers let three through

## Found by

A check of the fixes to files and clients.

## How it showed

KWD `12,500` before `Notes` was instructed as 12, and so was `12,500.00` before a `Price` that looked like another row's. 0.2.0 had refused both.

## Cause

A joined number that was itself ambiguous counted as no second reading. And a row's shape spoke for it even when its price did not add up.

## Fix

Any reading of the joined number counts. A price that is out by over a tenth overrules the shape.

## Test

`CsvMeaningTest.aRunOnIsRefusedEvenIfTheJoinedNumberWouldBeRefusedToo` and `aPriceThatIsFarOutSpeaksAgainstItsRow`.
