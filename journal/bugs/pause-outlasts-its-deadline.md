# A funded trade expires in its pause

## Found by

A tester of the core, on real processes of `f7c1955e`.

## How it showed

A match, or an earlier cut-off, brought the deadline of a paused trade forward. Six of six expired, with a pause that ended up to 54 minutes after their deadline.

## Cause

A pause that resumes keeps its end, so that its owner cannot draw until it is short. It did so whatever time was left.

## Fix

It is drawn again if its end is past a quarter of the time left. Under an unchanged deadline that is never so.

## Test

`ChangedTermsTest.aPauseEndsInTimeForADeadlineThatAMatchBringsForward`.
