# Right disks halt again, after a halted group applied an unconfirmed write

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger and its keeper crashed with one move on the leader's disk alone, and the keeper's disk was lost. Started on that disk and two empty ones, the ledger halted.
Every replica was stopped, and all three right disks were put back. It halted again. Nothing is lost, but it needs `--accept-local-loss`.

## Cause

This comes from reading the code. The halted group commits and applies the survivor's unconfirmed move, which raises the marks in the other replicas' `known/`. Their right disks lack that entry, so they count as old, and the majority as lost.

No fix has been tried. Marks that a halted group does not raise would change the rule for every start, and there was no time to model that.

## Test

`KeptKnownIssuesTest.rightDisksServeThoughTheHaltedGroupAppliedAnUnconfirmedWrite` is expected to fail.
