# A ledger that 0.4.0 had rebuilt halted when it was upgraded again

## Found by

A tester of our fixes, on real processes, before it was released.

## How it showed

The depository's disks went back to before its upgrade, and it was rebuilt under 0.4.0. `upgrade` then exited 0, and the ledger halted.

## Cause

Its parent still held a bookmark of the lost history. 0.4.0 knows of no bookmarks, so it begins no new era when a loss is accepted.

## Fix

To pass over every bookmark from before an upgrade would hide a rollback that 0.4.0 had not noticed. But 0.4.0 does record when it was last restored or rebuilt, since it revokes every token then.
A bookmark now bears the log's time. One that is older than that restore was given up by it, so the ledger begins the era that 0.4.0 could not. As after any restore, it is drained if its restrictions differ from the bookmark's.

A bookmark of a later era still halts the books, whatever its time. An operator accepted a loss in that history too, and clocks alone should not choose between the two.

## Test

`EarlierReleaseLossTest`.
