# A sale that was sent again across an upgrade got another ticket

## Found by

A tester of the quarantine, on real processes, before it was released.

## How it showed

A ledger gave out a ticket under 0.4.0, was upgraded, and was rebuilt from the earlier backup. The same sale then had another hash than its buyer.

## Cause

The new [mark in an issuer's secret](rerun-command-trades-twice.md) changes the hash. A backup cannot show whether a lost sale came before the upgrade or after it.

## Fix

Only a ledger whose seal key was drawn under 0.5.0 marks its tickets. Any other keeps its hashes, and holds a sale that looks like an unclaimed settlement when the quarantine ends. So there the operator decides what a mark would have refused.

## Test

`QuarantineTest.booksThatAnEarlierReleaseBeganKeepTheirTicketsAndHoldSuchACopy`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
