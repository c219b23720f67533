# `advice` printed 100 of 150 confirmations as if they were all

## Found by

A check of a desk's day.

## How it showed

After 150 blocks had settled, `advice --after 0` ended early with its usual note.

## Cause

It asked for one page, and large blocks end a page early. No answer showed which page was the last.

## Fix

`Tidewater-Newest` shows it. The command goes on to there or to 10,000, and says which.

## Test

`ExitCodesTest.adviceGoesOnPastAPageOfLargeBlocks`.
