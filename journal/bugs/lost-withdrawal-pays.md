# A depository that had lost a withdrawal paid the action

## Found by

A tester, reading the code.

## How it showed

In a test, a depository went back to books in which an action was approved. No child had heard its withdrawal, and it was paid.

## Cause

The word to pay outlasted the loss.

## Fix

A loss takes back the word to pay of each action that is not yet due.

## Cost

The operator says `pay` again after a loss.

## Test

`DividendRebuildTest.aDepositoryThatMayHaveLostAWithdrawalPaysOnlyOnANewWord`.
