# An amendment that said hold settled at once

## Found by

Testers of a desk's controls and of the core, as `amendment-drops-hold` too.

## How it showed

A sale was sent held, released, and amended with `"hold": true`. It got `pending` and settled.

## Cause

The ledger placed the hold only if the earlier version had not asked for one. That made up for `amend`, the worksheet and the console, which copied the first version's flag.

## Fix

The flag always holds. The three clients send the hold that the instruction has now, unless it only waits for a second person. A program that copies a look-up's `instruction` with its old `hold` now holds the instruction again.

## Test

`AmendmentsTest.oneThatSaysHoldIsHeldThoughItsFirstVersionWasHeldAndReleased`, and `ByNameTest.anAmendmentUndoesNoRelease` for the command.
