# A desk could time another desk's purchases

## Found by

A tester's script, `secrets/desk-times-others-purchases`.

## How it showed

A desk reallocated a short sale and looked whether it paused. That told it in which half seconds another desk had taken delivery.

## Cause

A reallocation skipped its pause if the ledger had had no credit, whoever was watching.

## Fix

See [the first part's pause](first-part-skips-pause.md).

## Test

`ReallocationTest.aDeskIsNotToldThatTheLedgerHasHadNoCredit`.

## Cost

A short trade that a desk can see, or that is at a fund ledger, always pauses after a reallocation.
