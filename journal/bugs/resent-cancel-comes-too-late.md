# A cancelled payment was paid when it was sent again

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

A desk had instructed a payment on hold, released it and cancelled it. After a rebuild it sent all three again, and the payment settled between the release and the cancel. Another that stayed on hold was matched, so that its cancel needed the counterparty.

## Cause

The rebuild's only precaution was an ordinary hold. The desk's old release lifted it, and a hold does not stop matching.

## Fix

A [quarantine](../quarantine.md), which stops matching too, and which only `clear-alarms` lifts. Nothing of the ledger's own settles until then.

## Test

`QuarantineTest.anOldReleaseDoesNotLetACancelledPurchaseMatch` and `anOfferInTheBackupMatchesOnlyOnceItsCancelHasHadItsChance`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
