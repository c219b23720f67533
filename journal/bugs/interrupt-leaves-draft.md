# An interrupted download left its draft

## Found by

A check of files.

## How it showed

Ctrl-C during `statement --out` left a hidden `.tidewater-*.part` file. `backup` and `audit export` save in the same way, and their drafts can be large.

## Cause

The draft was deleted in a `finally`, which a signal does not run.

## Fix

`WholeFile` deletes its drafts as the process ends. After `kill -9` one is still left.

## Test

`WholeFileTest.aSignalLeavesNoDraftEither`.
