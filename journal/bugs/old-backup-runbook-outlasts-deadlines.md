# A runbook's test failed now and then

## Found by

CI, in two of its last four runs.

## How it showed

`RunbooksTest.anOldBackupStaysFrozenUntilTheLaterDisksAreBack` took 106 to 130 s, and the trades that waited through its first outage expired, for both sides.

## Cause

The ledger is wholly down or frozen from the restore until its disks are back, and the trades have 60 s. Timed step by step with cores to spare, that outage takes 15 s: 2 to restore, 7 and 4 for two starts, and 2 for the other commands. No step waits out a timeout. In CI five networks share ten cores, and the whole test took over three times as long. The steps of a failing run were not timed.
Seven commits were once undone on suspicion of causing this, which did not help.

## Fix

The case runs alone, as its sibling does. Its steps, deadlines and demands are the same. It no longer shows that the runbook works on a crowded machine.

## Test

The same.
