# A rebuilt custodian booked a trade twice

## Found by

The simulator, as seed 500410, and then a tester of the core on real processes.

## How it showed

Three custodians in a line were lost, and only the middle one's backup had a trade. After a purchase of 100 shares it held 200, and the next trade froze two ledgers.

## Cause

The middle one stated the posting twice: as its child's word, with no position, and from its own journal. Its parent kept the first, booked it at a new position, and stated it back as news.

## Fix

Of two such copies, `Evidence` keeps the one with a position. It costs nothing.

## Test

`RebuildLineTest` tries all eight choices of backups. One failed without the fix.
