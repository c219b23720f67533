# The console's advice opened a sale twice

## Found by

A check of the console, in headless Chromium.

## How it showed

A second error, "try another", replaced the one that said that the sale might act. Another replica's form drew a new reference.

## Cause

The form had one place for its latest error.

## Fix

A doubt has its own place, names the reference to keep, and stays until the ledger accepts that reference.

## Test

`ConsoleDoubtTest.aLaterErrorDoesNotHideThatAnInstructionMayAct`.
