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

A process must be able to write in `known/`. If every copy of the record is lost, the fund is still forgotten: `RestoredTogetherTest.oldBooksAreNotServedThoughEveryRecordOfAnAdmissionIsLost` is expected to fail.
