# An output named /dev/stdout erased the file behind it

## How it showed

`statement --out /dev/stdout >> days.csv` replaced all that `days.csv` held, and exited 0.

## Cause

`WholeFile` followed every link to its end, and renamed its draft over what it found. A descriptor's link leads to the file that the shell has opened.

## Fix

It follows links one at a time, and refuses one that leads through `/proc`. Writing into the stream would have broken the promise that the file arrives whole or not at all.
A look at every other writer found that a command could replace its own profile or backup, and `workload` a user's `trades.csv`. Those are refused too.

## Test

`WholeFileTest.aFileThatTheShellOpenedIsNotReplaced`, `FilesTest.noCommandWritesOverItsOwnProfile` and `WorkloadFilesTest`.
