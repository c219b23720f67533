# An empty pid file stopped every command

## Found by

A check of the operator's tools.

## How it showed

After one `host start` on a full disk, `host start` and `host stop` failed with `For input string: ""`, though the disk had room again.

## Cause

The pid file was created and not filled, and every command parsed every process's file with no guard.

## Fix

A file that holds no number counts as absent. A running node is also recognised by its arguments, so one whose file could not be written is still found.

## Test

`SoundProcessesTest.aHostStartsItsSoundProcessesBesideBadOnesAndEmptyPidFiles`.
