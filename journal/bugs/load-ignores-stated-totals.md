# `load` ignores the totals that a file states

## Found by

A tester's script, `outside/load-ignores-stated-totals`, at 57aff34f9.

## How it showed

A file that stated five rows and had three was loaded. A row labelled `Subtotal` was opened and funded as an account.

## Cause

Set-up files were read by `CsvTable`, which was written for workloads and lacks the guards of a file of instructions. It took totals for title rows.

## Fix

Totals are found and checked by the code that does so for instructions. A row of data above the header, and a file with no rows, are refused too. See [one reader of set-up files](../set-up-files.md).

## Test

`SetupFilesTest.positionsHaveTheGuardsOfInstructions`.
