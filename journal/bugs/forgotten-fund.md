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

A fund that is running was watched on real processes. It goes on serving its 400 shares, which are rightly its own, and raises no alarm. The restored parent refuses its certificate, and warns of that in its log.
The fund logs `cannot reach`, and its `link_connected_replicas` is 0, on which the alert `TidewaterNeighbourUnreachable` pages after a minute.
The fund cannot tell this from a certificate that has expired or been revoked, so it does not stop. Stopping would not mend the parent's figure, which is the wrong one.
To tell the parent, it would need a signed admission that the peer port takes from a stranger. That was not built.
