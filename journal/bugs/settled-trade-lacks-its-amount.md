# A settled trade whose amount is lost had no way out of suspense

## Found by

A tester left it as a lead.

## How it showed

A root is rebuilt with both parties, so only the other root knows that a trade settled. If neither party claims it, nobody says how much was paid. It could not be refunded, since its other leg is booked.
Fresh reads below the root failed for good, and `suspense list` did not show the trade at all.

## Cause

An operator could only choose among amounts that parties had claimed.

## Fix

`suspense list` shows it as `settled, amount unknown`, and `suspense decide --as settled` takes `--asset` and `--amount`. Both sides then wait in the root's suspense, for a claim or an allocation.

## Test

`RebuildByNameTest.anOperatorGivesTheAmountThatNobodyClaims`.
