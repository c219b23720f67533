# One process that could not start kept a whole machine down

## Found by

A check of the operator's tools.

## How it showed

A replica was replaced and wiped, as the runbook says. After a reboot, `host start` exited 1 and left nothing running, so both roots stayed a replica short.

## Cause

`host start` killed all that it had started if one failed. `replace` also left the old process in its machine's plan.

## Fix

`host start` starts every process that it can, and names the others. `replace` rewrites both machines' plans.

## Test

`SoundProcessesTest.aHostStartsItsSoundProcessesBesideBadOnesAndEmptyPidFiles`, and `ReplaceCommandTest`.
