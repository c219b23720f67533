# An operator's late refund left a settled trade with one leg

## Found by

The simulator, in seed 7003562, one of about 3,300 new seeds. It has not been shown on real processes.

## How it showed

Eight of nine ledgers were lost at once, both roots among them. Two trades ended `irregular` for both parties, with the alarm `legs_differ`. The buyer had paid, and got no shares.

## Cause

Both roots held those trades for their operators. The cash root's operator ruled that they had settled. The depository's, which had looked a moment earlier and seen no sign of that, ruled them refunded.
The depository refuses such a ruling while it waits for the cash root. But this one came just after the cash root's `Decided`, while the depository was still looking for the seller. It then dropped that decision, and refunded the shares.

## Fix

**Open.** `LooseEnds.decide` should refuse a refund of a trade that is in `Evidence.legless`. With that, the seed's disaster and the tests of rebuilds pass, but the rest had not been run in time.

## Test

`RebuildByNameTest.noOperatorCanRefundATradeThatTheOtherRootHasBooked` is expected to fail. It has the cash root's case.
