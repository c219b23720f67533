# After a wide rebuild, a fund had paid and got no shares

## Found by

The simulator, as [seed 111588](paid-fund-told-gone.md), and then a tester of the core on real processes.

## How it showed

A fund had heard only of its cash leg when its institution, the seller and both roots were lost. The cash root's operator ruled the trade settled. The fund ended `irregular`, and the seller kept both legs.

## Cause

The payment came up with no seal, so the cash root held it for a ruling. It told the depository to wait only for trades of which it had an open lock. The depository had just the buyer's EXPECT, and dropped it.

## Fix

The cash root also calls a trade undecided if its cash awaits a ruling and the depository was lost too. The depository keeps the EXPECT, and books the shares once the seller sends its sale again or its own operator rules.
The cost is that the buyer's rebuilt custodians wait for that ruling, as its banks already did.

## Test

`RebuildPaidFundTest`, which now also demands that the shares arrive.
