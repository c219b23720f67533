# An acceptance that was sent again took another sale, or was refused

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

Its number meant another allegement in the rebuilt books. It was refused if one of the desk's own instructions resembled that.

## Cause

[Its number was no longer checked](accepted-allegement-is-lost-in-rebuild.md), but was still used.

## Fix

The ticket that is kept for it comes first, and no likeness is sought in a quarantine. Numbers that never repeat would have been cleaner, but need more digits than a worksheet keeps.

## Test

`RebuildOpenMatchesTest.anAcceptanceTakesItsOwnSaleThoughItsNumberNowMeansAnother`.
Only the script `resent-acceptance-resembles-own` shows the refusal.
