# Refused starts filled the disk

## Found by

A check of what the code assumes of Linux and systemd.

## How it showed

With its port taken, a supervised replica left 8 MiB at each start, until the disk was full.

## Cause

Recovery began a new segment before the heap was checked and the ports were bound.

## Fix

Recovery only reads. `Node` checks every loop's settings, the heap and every port, and only then lets any host begin its log.

## Test

`StartErrorsTest.aPortThatIsTaken`.
