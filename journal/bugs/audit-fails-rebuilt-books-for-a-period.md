# Honest rebuilt books fail an audit for a period

## Found by

A tester of the operator's tools, on real processes of `f7c1955e`.

## How it showed

After a rebuild, two sales were sent again in the other order. `audit verify` then failed against a parent's statement whose `--from` or `--to` lay between them.

## Cause

`Reconciler` cut both journals at the period's ends as if they were in the link's order. Debits that come out of suspense are not.

## Fix

Each of the ledger's settlements goes by its position: into the opening balance, to be compared, or past the statement's end.

## Test

`RebuiltHistoryTest.anHonestStatementOfAnyPeriodAgreesAndAFalseOneDoesNot`.
