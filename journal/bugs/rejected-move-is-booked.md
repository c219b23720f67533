# A rejected move was booked once the rule changed

Found by a tester of a desk's controls.

## How it showed

A move got 409 `not_approved`. After a rule without `--moves`, a copy got 201 `settled`.

## Cause

The rejection lived only in the proposal. That was consulted only while the rule covered the move, and lapsed after a day.

## Fix

The request's history is [looked up before the rule](../one-state-a-reference.md). A rejection or a lapse, of a move or of a credential, goes among the refusals that are kept for good. So a move that lapsed needs a new reference.

## Test

`FourEyesTest.aRejectionOutlastsItsDayAndTheRule` and `aMoveThatLapsedIsNeverBooked`.
