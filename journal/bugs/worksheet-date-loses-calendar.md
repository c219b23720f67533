# A date corrected in a worksheet lost its calendar

## Found by

A tester of a desk's controls.

## How it showed

The trade settled two hours after the cut-off, though nobody had typed a deadline.

## Cause

The worksheet wrote the old date's 23:59:59 UTC, which beside another date is a stated deadline.

## Fix

A look-up shows only a stated deadline, so the cell is empty.

## Test

`ByNameTest.aNewDateKeepsAStatedDeadlineAndBringsNoOther`.
