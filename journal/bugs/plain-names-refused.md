# Ordinary names were refused as references

## Found by

A check of the fixes to links, copies and the console. No release had it.

## How it showed

Korean, Japanese, Bengali, Arabic and Vietnamese names, as keyboards write them, were refused.

## Cause

The fix for [accents](accents-book-twice.md) refused text that is in neither of Unicode's two normal forms, and much plain text is in neither.

## Fix

Such text is taken again. That first left [a respelt row booked twice](respelt-row-booked-twice.md).

## Test

`SpelledReferenceTest.oneIsTaken`.
