# A worksheet amended another instruction

## Found by

A tester who tried the faults of other software.

## How it showed

A correction to the row of `'+44` changed `+44`.

## Cause

The apostrophe that guards a formula was not itself guarded, so both references had one cell.

## Fix

Apostrophes before a formula's start get one more, so each cell has one reading. The guard is now taken off every cell of an amendment or an acceptance, and not only the reference and the common id.

## Test

`ByNameTest.aWorksheetTellsAReferenceFromItsGuardedTwin`.
