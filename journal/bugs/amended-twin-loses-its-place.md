# An amendment made an instruction the youngest

## Found by

The check that an amendment which changes nothing changes nothing.

## How it showed

Of two equal sales, the older was amended, and the only purchase took the younger.

## Cause

Both ledgers list each version anew, and went by the age of the listing.

## Fix

A version inherits its age. At level 2 a `REPLACE` takes the place of the `WITHDRAW`, and names the next offer. A counterparty on 0.4.0 still sees a new one. Among equal needs in the line for funds, an amended instruction is still as young as its amendment.

## Test

`AmendmentsTest.theOldestOfTwoEqualOnesStillMatchesFirstOnceItIsAmended`.
