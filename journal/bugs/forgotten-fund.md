# A restore forgot a fund, and its shares existed twice

## Found by

The tester of upgrades and restores.

## How it showed

A fund joined after its institution's backup and was paid 400 shares. Restored, the institution served 10,000 and the fund 400, of 10,000.

## Cause

The restored ledger waited only for the links in its backup, and a transfer to a fund moves no other.

## Fix

Each process records admissions in `known/`, outside its data, and `admit` records them in the operator's folder. `restore` hands those that the backup lacks to the first leader, which logs them with `Restored`. The ledger then asks them like any child. Enrolling them in the restored snapshot would have made it differ from a surviving replica's at the same position.

## Test

`RestoredTogetherTest.aFundThatJoinedAfterTheBackupIsAskedToo` and `ShutOutTest.aRestoreWaitsForAChildThatJoinedAfterTheBackup`.

## Cost

A process must be able to write in `known/`.

## Still open

If every copy of the record is lost, the fund is still forgotten: `RestoredTogetherTest.oldBooksAreNotServedThoughEveryRecordOfAnAdmissionIsLost` is expected to fail.

Take one history in which a fund joined after the backup, was paid, and is now down or cut off, and one in which nobody joined. The backup and the folder are the same. So is all that the parents hold, since nothing of a fund may reach them. The ledger must serve in the second, and so serves in the first.
A fund that is running could raise an alarm later, if it held a signed admission. It could not stop the ledger from serving first, since a ledger cannot wait for a child that it does not know of. That was not built.
