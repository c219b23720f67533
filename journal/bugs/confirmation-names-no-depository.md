# A sese.025 names no depository

## Found by

A tester's script, `outside/confirmation-names-no-depository`, at 57aff34f9.

## How it showed

The standard demands the other side's `Dpstry` and `Pty1`, and no schema can check that.

## Cause

Only the parties that the instruction named were written.

## Fix

A network has one depository, whose name a ledger need not know, so it is written as `Tidewater depository`. A counterparty that was not named is `NOTPROVIDED`.

## Test

`LongStatementTest`.
