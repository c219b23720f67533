# A desk counted another's trades

Found by a tester of privacy and four eyes.

## How it showed

The ids in a desk's near misses counted the others' instructions. `counterparties` showed it with whom they traded, and how often.

## Cause

Both are shared by the whole ledger, and neither view asked who was looking.

## Fix

A desk's near miss has the id 0. It sees each counterparty as idle or revoked, with nothing unacknowledged.

## Test

`DeskByNameTest.itsOwnNearMissHasNoIdThatCountsTheOthers` and `ByNameTest.aDeskIsNotToldWithWhomOthersTrade`.
