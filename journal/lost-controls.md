# Restrictions that a restore loses

This is how 0.5.0 did it. The fingerprint has since given way to [always coming back closed](coming-back-closed.md).

## The problem

A suspension, a drain, a revoked card and the rule of four eyes live only in a ledger's books. No neighbour sees them, so a restore or a rebuild undid any that came after the backup.
A tester had money move in three ways: [a rejected move](bugs/restore-drops-four-eyes.md), [a revoked card](bugs/restore-trusts-revoked-card.md) and [a suspended child](bugs/suspended-child-delivers.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Name them in the runbook | A suspension cannot be repeated until the ledger serves, and the child's next try comes first |
| Keep the restrictions themselves in `known/` | It fails open when the machines are lost, which is the usual reason for a restore. It also needs a second format for each restriction |
| A new state and a new command for each kind | The drain already stops all that any of them could have stopped, and `resume` already ends it |
| Always come back drained | It is safe and simplest. But it stops every child of a custodian even where its processes can show that nothing was lost |
| **Come back drained unless every process remembers the same restrictions** | Chosen. It fails safe when `known/` is lost |

## How it works

`Controls` gives a fingerprint of the restrictions. Each process keeps it in its mark, and gives it in its greetings. The entry that records a restore also drains the ledger, unless every replica's fingerprint is that of the restored books.

Marks prove nothing if they may have gone back too. So books that were halted by the keeper or the referee, or rebuilt without a restore, always come back drained.

The first draft renewed the fingerprint at every entry that let time pass. Replicas that replayed an old run from the keeper would then all have remembered the old restrictions, and agreed. It now moves only at or beyond the mark's own entry.

## What it costs

A cash root that is recovered stops all trades until its operator runs `resume`. So does any ledger's branch after a loss on new machines.

## Marks that went back too

If `known/` was put back to an older copy on every machine, and a backup with the same restrictions was then restored, the fingerprints agreed wrongly.
The ledger's [bookmark](bookmarks.md) at its parent now bears the fingerprint too, and restored books that differ from it are drained (`BookmarksTest.aRestoreComesBackDrainedThoughEveryMarkHasGoneBackToo`). If that parent has lost its books as well, [only the marks are left](bugs/restore-of-all-loses-restriction.md).
