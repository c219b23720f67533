# A second loss from the same backup suspends a receiver

## Found by

The simulator, once it drew a second loss from the same backup: in 1 of the first 460 disasters.

## How it showed

Both roots and both parties of a trade were lost, and were rebuilt. The parties claimed it, and every ledger booked it.
Then the cash root and the buyer went back to the same backups again. The cash root did not book the seller's credit, suspended the seller, and raised `child_differs` and `neighbour_misbehaved`.

## Cause

A root believes a child's posting if it bears the root's own seal. A leg that is found by a claim comes down as RESTATED, which has no seal.
In the second rebuild the depository shows that the trade settled, but the only record of its amount is the seller's bare word. The payer would confirm it with its claim, but the links have gone on by then.

## Fix

From level 3, RESTATED bears a seal, as SETTLED does. A link that reopens says SPEAKS ahead of any SEEK, so the answer is sealed at once. A child that runs 0.5.0 is sent none.

| Other option | Why not |
|---|---|
| The cash root holds the seller's word for its operator, as the depository does | Tried. The seller's link goes on meanwhile with a balance that lacks the credit, so the seller freezes with `omnibus_mismatch`. That is worse |
| The root believes the receiver | A child could then name its own amount |

## Test

`RebuildTwiceTest.aReceiverGoesOnThoughItsPayerIsLostAgainToo`. The simulator again sends a root back to its old backup after both roots were lost together.
