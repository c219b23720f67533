# An advice went by the day in UTC

## Found by

A tester of a desk's controls.

## How it showed

In the west, a sese.024 said `Flng` in the middle of its business day.

## Cause

Without a `business_day`, the advice had no calendar.

## Fix

Advices and confirmations are given the calendar. It also dates a trade that has no date.

## Test

`DatesInZonesTest.anAdviceGoesByTheLocalDay`, in every zone from -12 to +14 hours.
