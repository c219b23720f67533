# A sale keeps the date of a buyer that cancelled

## Found by

A tester of the core.

## How it showed

A sale with no date was `scheduled`, after a dated buyer had taken it and cancelled.

## Cause

A retraction put back the sale's times, but left the buyer's day in its row.

## Fix

`Naming.dropAgreedTerms` puts back all of them, in one place.

## Test

`MatchedControlsTest.aSaleKeepsNothingOfADatedBuyerThatCancelled`.
