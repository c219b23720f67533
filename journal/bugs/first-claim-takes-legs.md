# A cancelled purchase that is claimed first takes its successor's legs

## Found by

A review of the tests that [epochs](../epochs.md) replaced. They had the cancelled purchase come first, and the new ones have it come last.

## How it showed

A desk cancelled a purchase, and used its ticket for another account. After a loss it claimed both in their first order, though the manual says to leave out what was cancelled.
The first was `settled`, so the shares went to the wrong account. The second got `rebuild_conflict`.

## Cause

A taker leaves no mark in the settlement, so it is known only by its ticket or its common id. The books have lost the cancel.

## Why it is open

The [quarantine](../quarantine.md) held every such claim until an operator had ruled on the rivals. That cost each honest claim a wait, and it went with the quarantine.
A mark of the taker's own in its lock would tell the two apart, but needs a new level of the links.

## Test

`ClaimTest.norDoesItIfItIsClaimedFirst` is expected to fail.
