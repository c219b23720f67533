# Replicas stood still after loading the keeper's run, and did not say why

## How it showed

The keeper was killed, the ledger took more work, and its replicas were given up with `recover --accept-local-loss --rebuild`. The new ones loaded the run, and then had no leader for minutes. No log line or alarm gave a reason.

## Cause

They had their predecessors' `known/`, whose marks were past the keeper's run, so they rightly waited for an operator. The warning was logged only if a peer's answer was what showed the gap. Here the end of the run showed it.

## Fix

The warning is logged whichever shows it. Each replica had also called itself `covered`, from its books. It now says `HALTED` with the obstacle `disks_old`, so `status` and the alert for a halt show it.
`recover` stops with that reason and the flags to add. With `--accept-local-loss` it gives the word at each replica, as it does at a halted leader.

## Test

`ComebackTest.replicasWhoseMarksArePastTheKeepersRunSayWhyTheyStandStill`, and the end of `RebuildRunbookTest`.
