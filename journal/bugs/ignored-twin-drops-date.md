# Ignoring a column also dropped its twin

## Found by

A check of clients.

## How it showed

A file had both `Value Date` and `Value date`, and they differed. The error advised `--ignore-columns 'Value date'`. With that, a purchase dated three days ahead settled at once. Ignoring `Hold #` dropped `hold` in the same way.

## Cause

Titles are compared without case or punctuation, so the option named both columns.

## Fix

Ignoring such a title is refused. Each twin can be ignored by its place, as `column 10`, and the advice names it so. Twins that would not be read anyway are still ignored together.

## Test

`CsvMeaningTest.ignoringAColumnDoesNotDropItsTwin`, and the two after it.

## Cost

Whoever means to ignore both twins must name both places.
