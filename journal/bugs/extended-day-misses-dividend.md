# A record date did not follow its day's cut-off

## Found by

A tester's script, `core2/extended-day-misses-dividend`.

## How it showed

The depository extended a record date. A trade settled within the extension, and the seller was paid. The same announcement, sent again, was refused.

## Cause

The date became a time once, at the announcement.

## Fix

When the depository publishes a calendar, it announces again each action whose record time was that day's last cut-off. Children, those on 0.6.0 too, already let new terms replace unpaid ones. A rebuilt depository takes the moved time from a child's later notice. The model does not have this step.

The terms do not say whether a date or a time was given, and storing that would have changed the notice. So a time that was typed to equal the cut-off moves too. A record date that becomes a holiday does not move, and nor does a payment date.

Market claims were kept under the record time, so a move lost those whose outcomes were gone (a tester's script, `claims3/moved-cut-off-drops-claims`). Only an action with an ex-date has claims before its record time. Those are now kept under its ex-date, security and rate, which no move changes.

## Cost

One more notice for each such action.

## Test

`RecordDateTest`, and `MarketClaimTest.aClaimOutlastsItsOutcomeAndAChangeOfTheRecordDatesCutOff`.
