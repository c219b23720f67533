# A credential that was called refused came alive

## Found by

A check of clients and the console.

## How it showed

The first copy of an issue was held up, and the second got `credential_conflict`, since the name was live. The name was revoked, the first copy arrived, and its token worked.

## Cause

The client took that code for one that no later books can lift.

## Fix

After an unanswered copy it is `unknown_outcome`. So is [`deadline_too_near`](too-near-then-paid.md).

## Test

`RefusedMeansNotDoneTest.aNameThatIsTakenMayBeFreeWhenAnEarlierCopyComes`.
