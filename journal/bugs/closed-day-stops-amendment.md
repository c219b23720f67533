# A day that was closed later stopped amendments and acceptances

## Found by

A tester, by reading the code.

## How it showed

An unmatched instruction waited for the next opening, but amending or accepting it got `not_a_business_day`.

## Cause

Both were judged as if they named that day for the first time.

## Fix

A day passes if the amended version, or the accepted allegement, has it already.

## Test

`BusinessDaysTest.aDayThatIsClosedLaterStopsNoAmendmentOrAcceptance`.
