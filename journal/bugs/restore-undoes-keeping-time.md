# A restore undid a longer keeping time, and old postings went

## Found by

A tester of rebuilds left it as a lead, from reading the code. A unit test showed it.

## How it showed

An operator raises `postings_days`, and the ledger is restored from a backup of before that. It went on by the old keeping time, and could drop postings before anybody had looked at its limits.

## Cause

A raise is local work, and so is lost with its span. Neither the quarantine nor the runbook covered it.

## Fix

No posting is dropped in quarantine, and the runbook's first step has the operator raise limits again. One who skips that step still has the old keeping time.

## Test

`KeepingTimeTest.noneGoesAfterALossUntilTheOperatorHasHadTheChanceToRaiseItAgain`.
