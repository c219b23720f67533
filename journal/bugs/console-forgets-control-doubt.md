# The console forgot that a control was in doubt

## Found by

A check of the fixes to links, copies and the console, by reading.

## How it showed

After an unanswered cancel, opening another instruction and coming back showed no doubt.

## Cause

The doubt was kept in the instruction's view.

## Fix

It is kept for the session, by client and reference.

## Test

`ConsoleDoubtTest.aControlsDoubtIsThereWhenItsInstructionIsOpenedAgain`.
