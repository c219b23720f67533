# One rotten digit in a mark could stop a ledger

## Found by

A check of the core, by reading. It was not shown on real processes. No release had it.

## How it showed

A mark whose index had changed on the disk was read back as sound.

## Cause

[Marks](old-directories-unnoticed.md) had no checksum, and a group stands still while its logs fall short of any replica's mark.

## Fix

Each line ends with a checksum. One that fails it counts as missing, so the other replicas' marks decide.

## Test

`MarksTest.aMarkWithARottenDigitIsNotBelieved`.
