# A buyer cancelled a matched trade alone

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

The seller had been rebuilt, and was in quarantine. The buyer asked to cancel, and was told that the seller had too.

## Cause

A cancel after a new epoch reminds the other side of the match. A ledger that does not know it says so, which counts as consent.

## Fix

It is open.

## Test

It has none yet.
