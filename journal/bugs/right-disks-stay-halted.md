# Right disks halt again, after a halted group applied an unconfirmed write

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger and its keeper crashed with one move on the leader's disk alone, and the keeper's disk was lost. Started on that disk and two empty ones, the ledger halted.
Every replica was stopped, and all three right disks were put back. It halted again. Nothing is lost, but it needs `--accept-local-loss`.

## Cause

The halted group committed and applied the survivor's unconfirmed move, which raised the marks in the other replicas' `known/`. Their right disks lacked that entry, so they counted as old, and the majority as lost.

## Fix

A replica that has saved a loss raises no mark until a leader has answered for that loss, and none while its books are halted. Such books tell nobody of their work, so there is nothing for a mark to protect. The mark catches up with the first entry after that. It costs nothing.

## Test

`HaltedGroupTest.rightDisksServeThoughTheHaltedGroupAppliedAnUnconfirmedWrite`.
