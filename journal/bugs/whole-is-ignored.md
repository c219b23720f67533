# A repeat or a reallocation that adds `whole` is accepted and ignored

## Found by

Testers' scripts, `payouts/whole-is-ignored` and `mixed/whole-is-accepted-and-ignored`, at 57aff34f9.

## How it showed

The request got 200 or 201, and the trade then settled in parts.

## Cause

`whole` was left out of what a copy must repeat, for the sake of instructions whose `NPAR` 0.5.0 had not kept.

## Fix

A request for the same version that says the opposite about parts is a conflict. To add `whole` still passes where it is true anyway: for an instruction of 0.5.0, a gathered block, or one that has ended with no parts. Stored checksums are unchanged.

## Test

`StatedTermsTest.noCopyOrReallocationSaysTheOppositeAboutParts`.
