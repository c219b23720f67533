# An operator's late refund left a settled trade with one leg

## Found by

The simulator, in seed 7003562, one of about 3,300 new seeds. It has not been shown on real processes.

## How it showed

Eight of nine ledgers were lost at once, both roots among them. Two trades ended `irregular` for both parties, with the alarm `legs_differ`. The buyer had paid, and got no shares.

## Cause

Both roots held those trades for their operators. The cash root's operator ruled that they had settled. The depository's, which had looked a moment earlier and seen no sign of that, ruled them refunded.
The depository refuses such a ruling while it waits for the cash root. But this one came just after the cash root's `Decided`, while the depository was still looking for the seller. It then dropped that decision, and refunded the shares.

## Fix

Either root refuses a refund of a trade that it knows to have settled, with `already_decided` (`LooseEnds.decide`). Such a trade can only be decided as settled, or wait for its parties to send it again.

## Test

`RebuildByNameTest.noOperatorCanRefundATradeThatTheOtherRootHasBooked` has the cash root's case. `LostBooksTest.noLegsDifferAfterBothRootsAndMostLedgersAreLost` replays the seed's disaster for the depository's, and would drift with the draws.
