# A resent file said that nothing was done

## Found by

A check of clients.

## How it showed

A replica died during an upload, and the next had a smaller heap and so a lower limit on rows. The command said that nothing was carried out, with 6,000 rows open.

## Cause

A 400 or a 413 was taken to hold for every copy.

## Fix

Neither is lasting any more. The command still lists the faults of a file that no replica could take.

## Test

`RefusedMeansNotDoneTest.aFileThatOneReplicaFindsTooLongMayHaveActedAtAnother`.
