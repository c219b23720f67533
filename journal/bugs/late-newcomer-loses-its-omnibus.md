# A second rebuild left a newcomer's omnibus empty

## Found by

A tester of the operator's tools, on real processes.

## How it showed

The [same loss](late-newcomer-makes-payer-pay-twice.md) at a custodian. The child read 100 shares, and its omnibus had none.

## Cause

A child's word was fitted only to what the parent had just stated, and never to a leg in suspense.

## Fix

The same as there.

## Test

`RebuildNewcomerTest`.
