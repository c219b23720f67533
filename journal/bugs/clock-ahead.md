# Five seconds of wrong clocks stopped settlement for hours

## Found by

A check of clocks.

## How it showed

Two clocks of the cash root were 8 hours ahead for 5 s. Afterwards nothing settled, and no alarm was raised.

## Cause

The log followed any majority of clocks, and never goes back.

## Fix

`SteadyClock` goes on from its earlier time after a step of over 1 s, until the step has lasted ten minutes or is borne out. The alarms `clock_wrong`, `log_ahead` and `neighbour_time_differs` tell of what is left. [The log's time](../log-time.md) has the options.

## Test

`LogTimeTest.aBriefJumpOfAnyNumberOfClocksMovesNothing` and `aStepThatLastsIsBelievedAndItsUndoingAtOnce`.

## Cost

A true correction of a majority's clocks that nobody can bear out is believed ten minutes late, unless the processes are restarted.
