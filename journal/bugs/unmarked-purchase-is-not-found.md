# A settled purchase whose seller left out its mark is not found

## Found by

A review of the tests that [epochs](../epochs.md) replaced.

## How it showed

A seller's ledger broke the protocol, and confirmed a match under a hash without the buyer's mark. The trade settled, and the buyer's ledger was then lost.
The purchase's claim got `not_found`, and its legs stayed in suspense. The same purchase was then accepted anew, so it would settle a second time if the seller sold again.

## Cause

A purchase that was matched by notes is known only by [its mark in the secret](../epochs.md#whose-a-settlement-is). The seller chooses that secret, and the buyer learns it only once the trade has settled.

## Why it is open

0.5.0 held every new purchase that looked like such legs, until an operator released it. That also held honest purchases with the same terms, and it went with the quarantine.
The runbook has the operator allocate what nobody claims, and tell the account's desk, before any desk instructs anew.

## Test

`RebuildByNameTest.itCannotBeInstructedAnewMeanwhile` is expected to fail.
