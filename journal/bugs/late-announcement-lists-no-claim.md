# An action that was announced on its ex-date missed market claims

## Found by

A tester's script, `outside/late-announcement-lists-no-claim`.

## How it showed

A purchase on the ex-date settled before the announcement, and neither party listed a claim.

## Cause

Only postings that followed the announcement were judged.

## Fix

A ledger that hears of an action late goes back through its outcomes. The depository refuses an ex-date before today, since older outcomes may be gone.

## Test

`MarketClaimTest.anActionThatIsAnnouncedOnItsExDateJudgesThatDaysTrades`.

## Cost

The listing answers `unavailable` until that pass has ended.
