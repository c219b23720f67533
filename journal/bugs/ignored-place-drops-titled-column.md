# Ignoring an untitled column dropped a titled one in its place

## Found by

A check of the fixes to links, copies and the console, by reading. No release had it.

## How it showed

With `--ignore-columns 'column 9'`, a later file's ninth column, titled `Frozen`, was dropped in silence.

## Cause

So that a long title could be ignored, any unknown column could be named by its place.

## Fix

Only a column whose title is empty, or too long to quote, goes by its place.

## Test

`CsvMeaningTest`, in its test of untitled columns.
