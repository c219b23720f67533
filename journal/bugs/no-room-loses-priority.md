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

None was built. The buyer's ledger does not know the seller's priority, and the seller is not told why a buyer is silent, since that would show how full its ledger is.
A longer lien would let every absent buyer hold up lower priorities for as long, and no length is sure to outlast the rounds. Raising `expects_per_child` avoids it.

## Test

`GridlockTest.andWhileItsBuyerWaitsForRoom` is expected to fail. Its control, with room, passes.
