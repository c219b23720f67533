# A rebuilt buyer could not cancel a trade that both had cancelled

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

It stayed matched, for up to sixty business days.

## Cause

The seller's answer that it had no such trade came before the cancel, and was not kept. A cancel of an unknown trade gets no answer.

## Fix

A cancel of a match that has lived through a restart of its channel goes with a reminder, which is answered. No note is new, so it works against 0.4.0.

## Test

`RebuildOpenMatchesTest.aCancelEndsWhatItsCounterpartyHasEndedLongAgo`.
