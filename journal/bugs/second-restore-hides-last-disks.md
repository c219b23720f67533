# The runbook put back a failed restore in place of the last disks

## Found by

A check of the operator's tools.

## How it showed

After two restores that were both behind, the runbook's commands for putting the last disks back left the ledger frozen. So they did if one replica had no last disk.

## Cause

The second restore set the first attempt aside under the name that the last disks had. And a replica with no last disk kept the attempt, whose term is later than any other.

## Fix

The runbook has the last disks put back before another backup is tried, and says where they are otherwise. Its commands move the attempt away at every replica.

## Test

`RunbooksTest.anOldBackupStaysFrozenUntilTheLaterDisksAreBack` restores twice, with one last disk gone.
