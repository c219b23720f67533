# A call with an endless timeout never ended

## Found by

A check of clients, by reading.

## How it showed

With a timeout of over 292 years, no future of the Java client completed.

## Cause

The timer's nanoseconds overflowed inside the event loop's task, before the request was sent.

## Fix

`ClientOptions` cuts a timeout to a hundred years.

## Test

`MisleadingAnswersTest.aCallWithNoRealTimeoutStillEnds`.
