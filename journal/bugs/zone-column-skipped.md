# A hosts file's `zone` column was skipped

## Found by

Our own review, by reading.

## How it showed

With `zone` or `region` in place of `site`, `provision` saw one site, and could put a ledger's majority in one zone in silence.

## Cause

Only a misspelling of `site` was refused. Another word passed for a column of the user's own.

## Fix

The usual words for a site are refused too, unless the file also has `site`. Reading them as the site would be a guess, since a file may have both a region and a zone.

A check of this fix found that the first list missed `Site Name`, and refused `cost_center` and `timezone`. Both are mended.

## Test

`MachinePlacementTest.anotherWordForSiteIsNotSkipped`.
