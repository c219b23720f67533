# A priority is lost while its buyer waits for room

## Found by

A check of the last fixes to liens, which followed up one complaint of the record's checker.

## How it showed

With `expectsPerChild` at 120, unmatched receipts used up a buyer's room. A seller had dated sales of priority 1 and 9 that needed the same shares, and both buyers were funded and there.
On 6 accounts of 40, priority 1 settled and priority 9 expired. With the default room, none did.

With little room at the seller, neither sale settled on 3 accounts of 10. That was run with no control, and is not explained.

## Cause

Those who [wait for room](dated-crowd-gridlock.md) are let in by hash and deadline, in rounds of 2 s. The seller sees no stall, so it takes its buyer for absent, and its lien lapses after 1.75 s.

## Fix

The buyer's ledger does not know the seller's priority. But it knows that a ticket's taker, or a matched party, has a counterparty, where a ticket's issuer may have none.
So each of those two kinds can always have half of the room. One that has a counterparty takes an issuer's place at once, and keeps it through the rounds while its kind has no more than half.

We found no deadlock behind the sales that never settled, but we did find a way to starve them. Only parties that had asked late gave up their room in a round, so those that asked as they arrived kept it to their deadlines. They now take turns too.

We first let an awaited party pass only at its first try. The next round took its room again, and 10 contests of 15 were still lost. Now none is.

**Part is open.** A party still waits for the rounds if its own kind fills that half. A longer lien would let every absent buyer hold up lower priorities for as long. Raising `expects_per_child` avoids it.

## Test

`GridlockTest.andWhileItsBuyerWaitsForRoom` and the three after it. `andBehindPurchasesWhoseSellersAreOnHold` is expected to fail.
