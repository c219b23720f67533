# A trade due on a Tokyo morning never matched

## Found by

A tester of matching.

## How it showed

Two equal instructions with a deadline of 08:50 differed in `deadline`.

## Cause

Matching opened a date at midnight UTC, which was after that deadline. In the west it matched pairs that could never settle.

## Fix

Matching intersects the two sides' hours by the calendar. An issuer checks a taker's choice against any calendar, since the two may hear of a change at different times.

## Test

`ZonesTest`.
