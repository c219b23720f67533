# Amending the date dropped a stated deadline

## Found by

A tester of a desk's controls.

## How it showed

After `amend --settlement-date`, a sale settled later than its deadline.

## Cause

A look-up showed a deadline whether or not one was stated, so the command dropped it with the date.

## Fix

A look-up shows only a stated deadline, and the command keeps it.

## Test

`ByNameTest.aNewDateKeepsAStatedDeadlineAndBringsNoOther`.
