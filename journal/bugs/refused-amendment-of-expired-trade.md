# A refused amendment was taken after a rebuild, once its trade had expired

## Found by

The engineer who fixed [the case of an open trade](refused-amendment-acts-after-rebuild.md).

## How it showed

An amendment got `already_matched`, and the trade then expired. Sent again after a rebuild, the amendment was taken. After `clear-alarms` it matched another instruction, even on hold.

## Cause

A counterparty repeats only open matches, so this history looks like one in which the amendment had been taken.

## Fix

An amendment that comes in a quarantine is in doubt, unless its legs or its match are found. It is still answered as `held`, but it is not offered, and says why. After `clear-alarms` the operator releases or cancels it.

**Cost:** an unmatched amendment that had been taken needs that release too.

## Test

`RebuildOpenMatchesTest.oneWhoseTradeHasExpiredSinceMatchesNothingUntilTheOperatorRules` runs both histories.
