# A rejected trade said that it awaited approval

Found by a tester of privacy and four eyes.

## How it showed

A matched trade stayed open after `reject`. It said that it waited for a second person, and might settle.

## Cause

A rejection only asked to cancel, and the hold kept its cause.

## Fix

The hold gets the cause `rejected`, which no later hold replaces. A release is told that it was rejected.

## Test

`FourEyesTest.aMatchedTradeThatWasRejectedSaysSoUntilItEnds`.
