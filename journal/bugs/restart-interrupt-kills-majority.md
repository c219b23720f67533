# Ctrl-C during `restart` killed a majority

## Found by

A check of replicas.

## How it showed

`restart` was interrupted after its second step. Both replicas that it had restarted died, and the ledger took no write until `up`.

## Cause

Every process that a command started was given to a reaper, which kills them all unless the command ends in order. That suits a rig that owns its network.

## Fix

`restart`, `host start`, and `up` on a network that is partly running detach before they start anything.

## Test

`SoundProcessesTest.aRestartThatIsKilledLeavesWhatItStartedRunning`.
