# Only 16 like instructions are told of a mismatch

## Found by

A tester's script, `messages/seventeenth-mismatch-is-not-pushed`, at 57aff34f9.

## How it showed

Of 17 like fills, the one that an allegement was meant for stayed `CMIS` in the changes.

## Cause

An allegement touched only the 16 oldest.

## Fix

[A slow walk](../feed-recheck.md) reaches the rest.

## Test

`FeedsTest.everyFillIsToldOfAMismatchHoweverManyAreAlike`.
