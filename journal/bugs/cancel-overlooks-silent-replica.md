# `upgrade --cancel` overlooked a silent replica

## Found by

A tester of the operator's tools, by reading the code.

## How it showed

It said "nothing is staged" and exited 0, though one replica had not answered and kept its staged release.

## Cause

It judged only the replicas that answered.

## Fix

It names each silent one, and exits 1, as an upgrade does.

`certificate revoke --superseded` also goes on without a silent replica. That was left: a machine that is down must not keep old keys trusted, and the replica is let in again once it has its new certificate.

## Test

`RunbooksTest.vouch`, while its first replica is down.
