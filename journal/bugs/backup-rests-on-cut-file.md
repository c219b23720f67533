# A backup rests on a file that is cut short

## Found by

A tester who tried faults that other software has had, on real processes of `f7c1955e`.

## How it showed

The first file in a folder of backups was cut short. Every later backup exited 0, and none could be restored.

## Cause

`BackupFolder.newestToken` read only the labels of the files on which the next backup would rest.

## Fix

It reads them through, as `restore --check` does. If one is damaged, the next backup is whole. Comparing lengths would be cheaper, but would miss a flipped bit. Each backup into a folder therefore now reads every file that it needs.

## Test

`IncrementalBackupTest.noneRestsOnAFileThatIsCutShort`.
