# An unreadable sector in old history halted its host

## Found by

A check of the fixes, as a lead. A test then showed it.

## How it showed

The daily check of history met a read error, and the process halted. It did so again whenever the check reached that page.

## Cause

Every error from the disk halted the host, though a bad checksum on the same page was mended.

## Fix

A page of history that cannot be read counts as damaged, and is written again from a peer. A failed write still halts the host.

## Test

`HistoryOnDiskTest.anUnreadableSectorIsMendedLikeAnyOtherBadPage`.
