# A desk's command lifted the hold after a loss

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

A desk ran `tidewater release` again, and a payment that had expired was paid.

## Cause

The command looks the revision up, so its release looked new. And the hold was in the desk's own name.

## Fix

In a quarantine, an instruction starts on a hold that only a credential for the whole ledger can lift. A script that has such a credential can still lift it, so the runbook says not to run its releases again.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. No old instruction is open to be released, whatever the credential.

## Test

`ClaimTest.aPaymentThatExpiredIsNotPaid` and `LostInstructionsTest`.
