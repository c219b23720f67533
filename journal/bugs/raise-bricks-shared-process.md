# Two accepted raises left a network that could not start

## Found by

A check of the operator's tools.

## How it showed

`memory_mib` was raised on two ledgers of one process. Each raise fitted the heap. After `down`, no replica started, and limits cannot be lowered.

## Cause

A raise checked one ledger's limit against the heap, and a start the sum of them all.

## Fix

The process keeps its ledgers' limits in `HeapClaims`, and a raise must fit with the others.

## Test

`PackedProcessesTest.raisesMustFitTheHeapTogether`.
