# A stalled download died behind a proxy with no keep-alive

## How it showed

A download that stalled for 4 s was cut short.

## Cause

`LifeProbe` asked again on its one connection, and took its being closed for the replica's death. [An earlier fix](download-dies-with-idle-probe.md) had mended only the idle case.

## Fix

Each question has a connection of its own, and only an unanswered one counts.

## Test

`ClientPatienceTest.aDownloadOutlastsAProxyThatClosesAfterEachAnswer`.
