# A keeper that crashed with its ledger lost confirmed work

## Found by

Our own reading. A tester of the keeper then [lost moves that way](survivor-trusts-broken-run.md).

## How it showed

If every replica's disk was lost and the keeper's process was killed, up to a second of confirmed work was in no copy. The ledger halted, and the operator had to give that work up.

## Cause

The keeper acknowledged from memory. It wrote an entry only once it was committed, and synced its files in turn.

## Fix

It [syncs each entry before it answers](../keeper-syncs.md). A run that was open at a crash is still called broken, since an old copy of the keeper's disk looks the same. So the operator must still accept a loss, but none has happened.

## Test

`KeepersDiskTest`, and `DiskVaultTest.aCrashKeepsEveryNoteThatWasCalledDurableAndIsInNoFile`.
