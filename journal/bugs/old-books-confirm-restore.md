# Books that had gone back confirmed a restore

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A restored custodian served without a delivery that it had made, and never sought it. In another run a restored depository lacked two.

## Cause

A neighbour had come back from a keeper that was as old as the backup, so their positions agreed.

## Fix

Books that came from a keeper confirm no restore until they are proved. And a ledger in quarantine falls behind if the parent's books that it agrees with are then given up. Both cost a rebuild.

## Test

`RebuildTest.aLedgerFallsBehindIfTheBooksThatConfirmedItsRestoreAreGivenUp`. The first rule has only the seeds.
