# A stream of equal trades starved one that had an id

## Found by

Reading the matcher, after a trade never settled in a check of the upgrade. That run is not explained: its buyer ran 0.4.0, which has no such wait.

## How it showed

A purchase with an id never matched while equal trades with none came every 1.6 s, though a sale was always spare.

## Cause

Strangers waited five seconds from when those two met. Each newcomer took the spare sale and left a newer one.

## Fix

The side with the id counts from when any stranger was first free for it, as long as one always is.

## Test

`NamesakeTest.aStreamOfTwinsWithNoIdDoesNotStarveOneThatHasAnId`.
