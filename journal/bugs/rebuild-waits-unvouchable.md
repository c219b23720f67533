# A vouch does not free a rebuild that waits for a witness

## Found by

A tester's script, `witness3/rebuild-waits-unvouchable`. No release had it.

## How it showed

A custodian's rebuild waited for the depository while the cash root was down. `vouch` at the depository exited 0, and did nothing.

## Cause

Testimony [waits for a witness](../outcomes-wait.md) as decisions do, but a vouch was taken only while a decision waited.

## Fix

It is taken while testimony waits too.

## Test

`WitnessTest.anOperatorCanStandInForTheWitnessOfARebuild`. `status` still names no obstacle for this wait.
