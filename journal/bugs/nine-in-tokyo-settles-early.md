# A trade for 09:00 in Tokyo settled at 07:30

## Found by

A tester of standards.

## How it showed

Both sides stated `T09:00:00+09:00`. The trade settled when the day opened, and the look-up had lost the time.

## Cause

Any moment at midnight UTC was taken for a plain date.

## Fix

A day and a moment are different types, chosen by whether a time was written. Such a moment opens one millisecond late. See [days and moments](../days-and-moments.md).

## Test

`DatesInZonesTest.aTimeOpensThenAndEndsWithItsLocalDay`, in every zone from -12 to +14 hours.
