# A position that was refused or rejected can never be loaded

## Found by

A tester's scripts, `messages/load-from-group-bars-positions` and `clients2/rejected-positions-cannot-be-loaded`, at 57aff34f9.

## How it showed

After `--from` had named a group, or an approver had rejected a file, the right command could never book those accounts.

## Cause

A position had one reference, and a refusal uses a reference up. The check of funds read a group's sum.

## Fix

`--from` must have no sub-accounts. A position that has ended unbooked goes on to the next reference, which is safe now that [the ledger books each once](opening-position-is-booked-twice.md). At first it also went on while another figure waited for approval, so that both waited. A tester's script, `messages3/corrected-positions-leave-wrong-ones-waiting`, showed that.

## Test

`OpeningPositionsTest.aRunThatWasRefusedBarsNoLaterOne`.
