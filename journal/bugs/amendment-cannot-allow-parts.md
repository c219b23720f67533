# An amendment cannot take `whole` off

## Found by

A tester's script, `messages/amendment-cannot-allow-parts`, at 57aff34f9.

## How it showed

An amendment from `NPAR` to `PART` was accepted, and the trade stayed whole.

## Cause

An order could not tell "not whole" from "not stated", and an amendment inherits what it does not state.

## Fix

An order has three stances on parts. Dropping the inheritance would have been simpler, but programs that amend without `whole` would then have lost it unawares.

## Cost

One more flag in a stored order. A look-up shows `"whole": false` where that was stated.

## Test

`StatedTermsTest.anAmendmentKeepsWholeUnlessItSaysOtherwise`.
