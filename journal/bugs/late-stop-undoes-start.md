# A late stop or start of changes undoes the other

## Found by

Testers' scripts, `mixed/late-stop-undoes-start` and `clients2/late-start-undoes-stop`, at 57aff34f9.

## How it showed

A held-up stop ended a feed that had been started since, and dropped its changes. A held-up start began one that had been stopped.

## Cause

A start of a running feed raised no revision, and a start named none.

## Fix

Every start raises the revision. A feed that is off shows no revision, so a stop is numbered as a refusal of all earlier starts, and the next start needs `after_refusal`.

## Cost

A program that starts its changes again after a stop must send `after_refusal`.

## Test

`FeedsTest.aStartShutsOutAStopThatWasSentBeforeIt` and `EveryWriteTest`.
