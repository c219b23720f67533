# The upgrade's runbook lacked a step for a machine that is gone

## Found by

A check of upgrades.

## How it showed

With one machine gone, as the runbook allows, the other two stayed `probing`, though it said that the ledger would serve.

## Cause

After any stop of the whole group a replica waits for all its peers, and the runbook named `vouch` only to forbid it.

## Fix

It now says to vouch once each has taken its draft. That is safe: each has then checked that the draft holds all that its own disk did, and they are a majority.

## Test

None of its own. `GatheredUpgradeTest` covers the drafts' check.
