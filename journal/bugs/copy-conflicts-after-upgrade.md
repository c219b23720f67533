# A copy conflicted after the upgrade

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

The very request that 0.4.0 had taken got `reference_conflict`.

## Cause

The same text now gave an order with other times, and only some comparisons allowed for that.

## Fix

All of them go by `Order.Settle.withUtcTimes`.

## Test

`DatesInZonesTest.aCopyIsKnownByWhatAnEarlierReleaseStoredOfIt` and `AmendmentsTest.theFirstVersionIsARepeatWhereverTheCalendarNowEndsItsDay`.
