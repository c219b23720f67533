# A sale that did not fit hid one that did

## Found by

A tester of the core.

## How it showed

A purchase for tomorrow never matched its sale. Another sale had a closer amount, but ended today.

## Cause

The search tried only the closest amount on each side, and only its 16 earliest deadlines.

## Fix

It goes on through up to 512 amounts within the tolerance, and tries the latest deadlines of each too.

## Test

`NamesakeTest.thoseThatEndTooSoonHideNoFitBehindThem`.
