# An incomplete pool expires at midnight in UTC

## Found by

A tester's script, `clients2/pool-expires-by-utc-midnight`, at 57aff34f9.

## How it showed

In Los Angeles a pool ended two hours before the cut-off.

## Cause

Its end was the number by which a cut-off is spelt, and not the calendar's time.

## Fix

The calendar gives its end as it begins, and again when that time comes. If a cut-off is brought forward, a waiting pool keeps its later end, and its block is judged by the calendar as it opens.

## Test

`PoolsTest.anIncompletePoolEndsAtTheCalendarsCutOffThoughThatIsPastMidnightInUtc`.
