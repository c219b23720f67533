# A release that was overtaken lifts its sender's next hold

## Found by

Our own page on the ISO 20022 link, which admitted it.

## How it showed

A sese.030 that is held up, and never sent again, arrives after a later hold and lifts it.

## Cause

A sese.030 names no revision, and its id shuts out only its own copies.

## Fix

The ledger keeps the latest `CreDt` of a client's holds and releases for each instruction, and likewise of its priorities. An older request is rejected. The sender's times are compared only with each other, so no clocks need agree.

It stays open for a header with no `CreDt`, for two messages with the same time, and for a hold that came through the API or the console.

## Cost

One more record in the history for each such request.

## Test

`IsoLinkTest.aReleaseThatWasMadeBeforeAHoldDoesNotLiftIt`.

`KnownIsoIssuesTest.aReleaseWithNoCreationTimeDoesNotLiftTheHoldThatOvertookIt` shows what is still open, and is expected to fail.
