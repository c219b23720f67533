# A payment that was refused as too near was made

## Found by

Our own review of the codes that are called final, and at the same time a check of clients and the console.

## How it showed

A payment's first copy was held up, and its second got `deadline_too_near` from a ledger that had widened its ladder. The clocks were mended, the first copy arrived, and it was paid.

## Cause

The code was final until a widening could shrink.

## Fix

After an unanswered copy it is `unknown_outcome`.

## Test

`RefusedMeansNotDoneTest.aDeadlineThatIsTooNearMayNotBeWhenAnEarlierCopyComes`.

## Cost

A deadline that is too near for any ladder is also in doubt after a lost copy, until it is sent again.
