# A cancel of an unmatched purchase says that it is matched

## Found by

A tester's script, `messages/unmatched-cancel-says-matched`, at 57aff34f9.

## How it showed

The answer was `PdgCxl` with `CONF`, though no counterparty existed.

## Cause

The answer and the advice each asked whether it goes by name.

## Fix

Both ask whether it is matched and lacks the counterparty's consent.

## Test

`IsoLinkTest.aCancelOfAnUnmatchedPurchaseDoesNotCallItMatched`.
