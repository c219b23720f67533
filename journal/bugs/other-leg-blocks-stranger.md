# Another trade under the same id blocked a match

## Found by

A tester, by reading the code.

## How it showed

A purchase with an id never took the sale with none that fitted it, while the seller had a repo's other leg open under that id.

## Cause

Every instruction with the id counted as its mistyped other side.

## Fix

One whose side or ISIN differs counts only if all its other terms agree.

## Test

`NamesakeTest.anotherLegOfADealWithOneIdKeepsNoStrangerOut`.
