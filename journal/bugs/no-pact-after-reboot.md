# Two replicas made no pact over a machine that had rebooted

## Found by

A tester's script, `quorum/no-pact-after-reboot`.

## How it showed

The third replica's machine crashed, and came back with no replica running. A second replica then restarted, and the cash root served nobody, though the port had refused both peers for 30 s. Two that had restarted together never made a pact again either.

## Cause

A refusal counted only after this process had seen that peer's own connection close. A crashed machine closes nothing, and a new process has seen no connection.

## Fix

Every refusal at a peer's address counts. The model already allowed a pledge at any time. A firewall that rejects connections now leads to a pact sooner, so [the rule for firewalls](pact-outlives-partner.md) matters more.

## Test

`PeerNetworkTest.aRefusalIsReportedThoughThatPeerNeverHungUp`, in `server`.
