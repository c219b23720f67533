# Ordinary names were refused as references

## Found by

The tester of the fixes to links, copies and the console. No release had it.

## How it showed

Korean, Japanese, Bengali, Arabic and Vietnamese names, as keyboards write them, were refused.

## Cause

The fix for [accents](accents-book-twice.md) refused text that is in neither of Unicode's two normal forms, and much plain text is in neither.

## Fix

Such text is taken again. It is a conflict if its composed form is in use. The other order is still open: the composed form cannot find it, since a text has many such spellings. So a row or a move that is respelt and sent again is booked twice, as in 0.2.0 (respelt-row-booked-twice). Indexing references by their composed form would end that.

## Test

`SpelledReferenceTest`, whose last case is expected to fail.
