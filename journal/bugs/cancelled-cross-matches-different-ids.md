# Two different ids matched after their twins were cancelled

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

Purchase A and sale B each matched an instruction with no id, and both trades were cancelled. A sale A then settled with a purchase B.

## Cause

[The earlier matches](../crossed-twins.md) were remembered whatever became of them.

## Fix

One that is cancelled or expires is forgotten.

## Test

`NamesakeTest.twoIdsMatchOnlyWhileBothTheirOtherSidesMatchesStand`.
