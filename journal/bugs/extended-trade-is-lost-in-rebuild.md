# A trade whose deadline had been extended was lost in a rebuild

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

Its first version was too late to be sent again, so the amendment had nothing to amend.

## Cause

An amendment needed an open first version, unless it had settled.

## Fix

In a quarantine an amendment under an unknown reference is taken whole, and held. A first version that is in the backup [waits for it](extended-trade-in-backup-is-lost.md).

## Test

`RebuildOpenMatchesTest.anAmendmentGetsItsMatchBackThoughItsFirstVersionIsTooLate`.
