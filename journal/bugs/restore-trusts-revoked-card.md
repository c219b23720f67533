# A restore trusted a revoked card again

## Found by

A tester of restores, on real processes.

## How it showed

A counterparty's card was revoked after the backup. After a rebuild, a payment by name to that card settled.

## Cause

The revocation was only in the books, and the precautions after a restore left cards alone.

## Fix

A ledger that may have lost a restriction [comes back drained](../lost-controls.md), until an operator has entered it again and run `resume`. That costs one more step after such a loss.

## Test

`CardsTest.afterALossTheLedgerResumesOnlyOnceItsCardsAreConfirmed` and `LostControlsTest`.
