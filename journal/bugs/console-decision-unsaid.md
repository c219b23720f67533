# A form never said what the second operator decided

## Found by

A tester, in Chromium.

## How it showed

Pay and Announce went on saying that they waited. Sending one again, as the message advised, filed a rejected request anew.

## Cause

The form printed the ledger's answer, whose advice fits only a move or a credential. Other requests can be asked for again.

## Fix

The page follows the record of who did what, and says who approved or rejected the step. No form gives that advice now.

## Cost

One read of that record every two seconds while a step waits.

## Test

`ConsoleDividendsTest.theFormSaysWhatASecondOperatorDecided`.

`KnownDividendIssuesTest.aRejectedStepThatIsSentAgainDoesNotWaitAgain` shows what is still open, and is expected to fail.
