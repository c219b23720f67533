# `cancel` exited 0, and the trade settled

## Found by

A check of clients.

## How it showed

With one leg booked and the buyer cut off, `cancel` succeeded.

## Cause

Only `settled` counted as too late. `hold` had the same fault, and both also succeeded on an attempt that was still under way.

## Fix

Each is judged by its aim. It waits for an attempt that holds a lock, and exits 0 only once the instruction has stopped.

## Test

`ExitCodesTest.aCancelOrAHoldFailsWhileTheTradeMayStillSettle`.

## Cost

On a locked instruction these commands take up to their timeout.
