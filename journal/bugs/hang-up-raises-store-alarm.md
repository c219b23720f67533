# A client that hangs up raises an alarm about the store

## Found by

A tester of history and backups, on real processes of `f7c1955e`.

## How it showed

Giving up a download raised `store_unreachable` for a second or two. By the code, putting back one of two damaged objects also ended `store_damaged`.

## Cause

The download's thread is interrupted, and `StoredPostings` took the failed call for the store's fault. It also remembered only one damaged page.

## Fix

A call that fails on an interrupted thread counts for nothing. Damage is remembered for each object.

## Test

`ShippingTest.aReaderThatGivesUpSaysNothingOfTheStore` and `theAlarmStandsUntilEveryBadObjectIsPutBack`.
