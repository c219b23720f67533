# Equal trades cross, and the two sides that are left can never match

## Found by

A tester of matching by name.

## How it showed

Of three equal trades, two had ids. The purchase T-2 took the sale with no id, and the purchase with no id took the sale T-1. The other two expired.

## Cause

As in [the stranger's match](common-id-loses-to-stranger.md). Besides, an instruction with no id did not prefer another with none.

## Fix

Each instruction prefers its own kind, and waits five seconds for it. Twins that come further apart still cross, but [the two sides that are left then match each other](../crossed-twins.md).

## Test

`TwinsTest` runs all 720 orders of arrival against a naive matcher, also with holds, amendments and cancels. `atAnyPaceNobodyIsLeftOver` demands that all six sides match.
