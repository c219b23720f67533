# A file's answer called its old terms settled

## Found by

A tester of files and messages.

## How it showed

A row of 100 shares was amended to 10. The answer said `settled` beside 100.

## Cause

The answer took the status from the ledger, and the terms from the file.

## Fix

It takes both from the ledger once the instruction is amended.

## Test

`ByNameTest.aFileThatIsSentAgainIsAnsweredWithItsAmendedTerms`.
