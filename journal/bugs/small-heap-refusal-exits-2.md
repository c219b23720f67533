# A raise that needed larger heaps exited 2

## Found by

A check of the operator's tools.

## How it showed

`limits --raise` exited 2, which is for calls that are never right. The same call succeeded once the heaps were larger.

## Cause

The refusal is an `invalid_value`, and was not among those that the command knew to tell of the ledger's state.

## Fix

The command checks a value's range itself, so any refusal of a value by the ledger exits 1.

## Test

`PackedProcessesTest.aRaiseThatALargerHeapWouldAllowIsNoMiscall`.
