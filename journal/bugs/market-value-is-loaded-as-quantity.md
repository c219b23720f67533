# `load positions` books a holding's value as its quantity

## Found by

A tester's script, `outside/market-value-is-loaded-as-quantity`, at 57aff34f9.

## How it showed

With `Quantity` 64 and `Amount` 2368.00, it booked 2,368 shares.

## Cause

Set-up files were read by `CsvTable`, which was written for workloads and lacks the guards of a file of instructions. It passed over every column that it did not know.

## Fix

An unknown column with content refuses the file. See [one reader of set-up files](../set-up-files.md).

## Test

`SetupFilesTest.positionsHaveTheGuardsOfInstructions`.
