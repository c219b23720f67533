# An amendment to an earlier date had no fails

## Found by

A tester of a desk's controls.

## How it showed

The look-up had `failed_on`, and `fails` had no row. Any amendment also turned the cause into `unmatched`, and reset `instructed_at`.

## Cause

An amendment made a new row that knew nothing of the old one, and assumed that the old one had recorded every past day.

## Fix

The new row gets `EarlierVersions`: the days on record, the last cause, and the first deadline. It records only the days that are not there. Only an amended instruction pays for that record.

## Test

`BusinessDaysTest.anAmendmentToAnEarlierDateRecordsOnlyTheDaysThatItLacked`, and `amendmentsThatChangeNothingChangeNothing`, whose 12 seeds all failed before.
