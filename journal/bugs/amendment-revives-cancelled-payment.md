# After a rebuild, an amendment revived a cancelled payment

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

The cancel came first and the first version was refused, but the amendment was taken, and paid once released.

## Cause

[Taking an amendment whole](extended-trade-is-lost-in-rebuild.md) looked only at that amendment's own refusals.

## Fix

A control that has used the reference up bars it too.

## Test

`RebuildOpenMatchesTest.anAmendmentDoesNotReviveWhatItsCancelHasOvertaken`.
