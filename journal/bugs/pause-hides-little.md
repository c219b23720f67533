# The pause hides little when there is no time, or few credits

## Found by

Our own runs of the timing attack, before the release of 0.2.0.

## How it showed

With deadlines 30 s away, credits five minutes apart, or a parent that holds all credits back, the attacker's advantage is 0.71 to 0.83, against a bound of 0.25.

## Cause

A pause hides the funding credit among those that follow it, and must end before the deadline.

## Fix

None yet. Waiting longer would let funded trades expire.

## Test

`TimingLeakTest.norWhenDeadlinesAreNear`. It is expected to fail.
