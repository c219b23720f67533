# `replace` went ahead while a ledger had not caught up

## Found by

A second check of the operator's tools.

## How it showed

In a process with several ledgers, an unforced `replace` succeeded while one was still copying at another replica. One more lost disk then lost acknowledged writes.

## Cause

It asked only the first ledger of each loop.

## Fix

It asks every ledger.

## Test

`PackedProcessesTest.aReplacementNeedsWordFromEveryLedger`.
