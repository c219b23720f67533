# Sound books failed an audit

## Found by

A check of the operator's tools.

## How it showed

A parent's statement began after the export, and something had settled in between. `audit verify` said `FAILED`, which the runbook reads as two ledgers that booked different things.

## Cause

The two omnibus figures were compared even when the periods did not meet. A past period with no movement, and a statement that ended before a partial export began, went the same way.

## Fix

A difference is a fault only where the link's positions prove that the two meet. Otherwise the last line names the parent as not reconciled.

## Test

`AuditTest.aStatementThatBeginsAfterTheExportFailsNothing`.
