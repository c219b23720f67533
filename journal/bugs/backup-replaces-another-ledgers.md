# A backup replaces another ledger's

## Found by

A tester who tried faults that other software has had, on real processes of `f7c1955e`.

## How it showed

`backup --to vault/february/` made a plain file, since that folder was missing. The next ledger's backup replaced it, and both exited 0.

## Cause

Parsing the path lost the slash. The command spared only later books of the same ledger, and took any file that it could not read for no backup.

## Fix

A missing folder is refused. A backup replaces only an empty file, or an earlier backup of the same ledger and owner on which no later one in its folder can rest. Of two backups that draw the same number, the second fails.

## Test

`BackupPlaceTest`.
