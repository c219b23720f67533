# A restore forgot a fund, and its shares existed twice

## Found by

The tester of upgrades and restores.

## How it showed

A fund joined after its institution's backup and was paid 400 shares. Restored, the institution served 10,000 and the fund 400, of 10,000.

## Cause

The restored ledger waited only for the links in its backup, and a transfer to a fund moves no other.

## Fix

Each process records admissions in `known/`, outside its data, and `admit` records them in the operator's folder. `restore` hands those that the backup lacks to the first leader, which logs them with `Restored`. The ledger then asks them like any child. Enrolling them in the restored snapshot would have made it differ from a surviving replica's at the same position.

Every copy of that record can be lost, so the child keeps one too. Its parent gives it a **pass**: the admission, sealed with the parent's ledger key. A child whose connection is refused shows its pass, each second.
It does so without TLS, since the parent no longer knows its certificate, and letting strangers finish a handshake would expose more code. A pass that is copied and shown again only repeats the truth.

A restored ledger listens for 6 s before it asks its neighbours. It was 3 s, until a pass came after 3 to 4.7 s on a busy host, and the ledger served meanwhile. If a pass comes later, it stops serving and asks them all again.

## Test

`ForgottenFundTest`, `RestoredTogetherTest.aFundThatJoinedAfterTheBackupIsAskedToo` and `ShutOutTest.aRestoreWaitsForAChildThatJoinedAfterTheBackup`.

## Cost

A process must be able to write in `known/`.

## Still open

While such a fund is down, or knows none of its parent's new addresses, it is still forgotten: `RestoredTogetherTest.oldBooksAreNotServedThoughEveryRecordOfAnAdmissionIsLost` is expected to fail.

Take one history in which a fund joined after the backup, was paid, and is now down or cut off, and one in which nobody joined. The backup and the folder are the same. So is all that the parents hold, since nothing of a fund may reach them. The ledger must serve in the second, and so serves in the first.

A keeper does not change that. A ledger that it covered comes back with the admission, so the case needs the keeper to be lost too.
