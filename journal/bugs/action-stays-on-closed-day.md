# An action keeps its dates on a day that is now closed

## Found by

Our own reading.

## How it showed

The depository announces a dividend, and then makes its record date a holiday. The record time stays on that day.

## Why it is open

A date is checked against the calendar only when it is announced. A record time follows a change of its day's cut-off, but nothing moves it to another day. No fix has been built.

## Test

`KnownDividendIssuesTest.anActionLeavesARecordDateThatIsThenClosed` is expected to fail.
