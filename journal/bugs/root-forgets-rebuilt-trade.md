# A root that went back to the same backup left out a rebuilt trade

## Found by

The simulator, once it drew a second loss from the same backup: in 1 of the first 360 disasters.

## How it showed

Both roots, the banks and the parties were lost and rebuilt. The cash root then went back to the same backup, and came back without the trades that the first rebuild had found by claims. Where buyer and seller had one bank, the balances still agreed, so there was no alarm.

## Cause

A root shows the other root each decision after a position on their link. A trade that both had rebuilt has no position, so it was never shown. The banks showed their postings, but those had no seals, and a root takes no child's bare word.

## Fix

A root now also shows each trade that it rebuilt with no position, if it did so after the asker's backup. The asker looks it up in its own journal, as it does for any decision with no position.

## Test

`RebuildTwiceTest.aRootFindsATradeThatBothRootsHadRebuilt`. Without the fix, the seller's bank lacks 400 at the cash root.
