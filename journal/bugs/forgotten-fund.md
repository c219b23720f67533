# A restore forgot a fund, and its shares existed twice

## Found by

A check of upgrades and restores.

## How it showed

A fund joined after its institution's backup and was paid 400 shares. Restored, the institution served 10,000 and the fund 400, of 10,000.

## Cause

The restored ledger waited only for the links in its backup, and a transfer to a fund moves no other.

## Fix

Each process records admissions in `known/`, outside its data, and `admit` records them in the operator's folder. `restore` hands those that the backup lacks to the first leader, which logs them with `Restored`. The ledger then asks them like any child. Enrolling them in the restored snapshot would have made it differ from a surviving replica's at the same position.

Every copy of that record can be lost, so the child keeps one too. Its parent gives it a **pass**: the admission, sealed with the parent's ledger key. A child whose connection is refused shows its pass, each second.
It does so without TLS, since the parent no longer knows its certificate, and letting strangers finish a handshake would expose more code. A pass that is copied and shown again only repeats the truth.

A pass proves that a fund exists, but silence proves nothing. At first a restored ledger listened for 3 s, and then for 6, and a fund that was slower or down was forgotten.
We had argued that no fix exists, since the parents must hold the same whether a fund has joined or not. That was wrong: what they hold need only look the same.

So each of an institution's [tags](../keeper.md) now bears the number of funds that have joined, in 13 bits under a mask from the ledger's key (`RollCall`). After an admission it takes a turn, and hears none of the fund's messages until the referee has the new tag.
Restored books ask the referee for that tag, and take no confirmation or testimony from it while they know fewer funds. They wait for the pass, or for `vouch --accept-local-loss`. If a pass comes after that, the ledger stops serving and asks everybody again.

| Option | Why not |
|---|---|
| The operator confirms the list of children after every restore | Nearly every answer is yes, so it would be given unread |
| A message that tells the parent of an admission | The parent would learn that there are funds |
| Ask the keeper | A backup is restored only when the keeper is lost |

## Test

`ForgottenFundTest`, `ShutOutTest.aRestoreWaitsForAChildThatJoinedAfterTheBackup`, and in `RestoredTogetherTest`, `aFundThatJoinedAfterTheBackupIsAskedToo` and `oldBooksAreNotServedThoughEveryRecordOfAnAdmissionIsLost`.

## Cost

A process must be able to write in `known/`. The referee sees one more turn, like that of a restart. A new fund cannot begin to trade while the referee is down.

The count is itself a record, at another operator, which may be restored too. So the other parent holds it as well, in the institution's [bookmark](../bookmarks.md) (`RestoredTogetherTest.norIfTheRefereeHasLostItsCountToo`).
If both parents have lost their books, and every `known/` and the operator's folder are lost, only the pass is left, and while the fund is silent all that survives is the same as if it had never joined.
So the operator now [gives the number of funds](../coming-back-closed.md) with every accepted loss (`RestoredTogetherTest.norIfBothParentsHave`).

A ledger with no keeper takes no tags, so nothing makes a new fund wait for its count. Such an institution refuses `admit` (`KeeperlessAdmissionTest`).
