# An amended sale claimed another trade's legs

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A sale had the wrong common id, was amended, and settled. An equal sale settled under that id. After a rebuild the first version claimed the second trade, and its amendment was refused.

## Cause

A guess was tried even where a mark proved that the reference had settled.

## Fix

No guess is tried for such a reference.

## Test

`RebuildOpenMatchesTest.aVersionThatWasAmendedClaimsNoOtherTradesLegs`.
