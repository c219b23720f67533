# A statement could wait three times its limit

## Found by

A check of the core, by reading.

## How it showed

In a test, a statement of an idle ledger was still unanswered after 8 s.

## Cause

A period that the log has yet to pass needs a read, a write and a read, and each had its own 4 s.

## Fix

The three share one limit, after which the answer is `not_fresh`.

## Test

`MisleadingAnswersTest.soDoTheStepsOfAStatementThatNeedsATick`.
