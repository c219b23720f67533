# One disk that had missed an upgrade kept a whole machine down

## Found by

A check of the first fixes. No release had it.

## How it showed

`host start` started none of four processes, though three were upgraded.

## Cause

To [protect the kept jar](restart-overwrites-kept-jar.md), the launcher refused if any process had old data.

## Fix

It leaves that jar alone and starts the others from its own. The old one refuses by itself, and is named.

## Test

`SoundProcessesTest.aHostStartsItsSoundProcessesBesideBadOnesAndEmptyPidFiles`.
