# A parent's slow clocks stopped a restarted ledger, and its operator could do nothing

## Found by

Our own reading, after the fix for [vouch-for-books-takes-clocks](vouch-for-books-takes-clocks.md).

## How it showed

A ledger started while its only parent's clocks were over a minute behind. It logged nothing, not even internal work, until another operator acted. An alarm said only that the times differed.

## Cause

The ledger cannot tell whose clocks are wrong, and nothing let its operator say. Going on at the parent's time would backdate entries, and following its own after a while would bring back [clocks-stay-ahead](clocks-stay-ahead.md).

## Fix

The leader logs which parent holds it up, and by how much. `vouch --clocks-are-right` has it follow its own clocks. It is a word of its own, so that a vouch for a disk still says nothing about time.

## Test

`LogTimeTest.aLedgerThatAParentsClocksHoldUpSaysWhyAndGoesOnAtItsOperatorsWord`.
