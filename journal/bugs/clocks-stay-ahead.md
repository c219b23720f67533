# Clocks that stay ahead take the log with them

## Found by

Our own reading, while fixing [clock-ahead](clock-ahead.md).

## How it showed

If a majority's clocks are ahead when their processes start, or for over ten minutes, the log follows. Once they are right, its timers stand still for as long as the error was.

## Cause

To the group that is the same as an honest outage, and refunds have followed the log's time, so it cannot go back.

## Fix

None. `neighbour_time_differs` is raised during the error, and `log_ahead` after it. Waiting for a parent's time at each start would stop claims and timers whenever that parent is away, and would not help if it shared the error.

## Test

`KnownIssuesTest.aGroupThatStartedWithItsClocksAheadHasTheRightTimeOnceTheyDo`, in `replica`. It is expected to fail.
