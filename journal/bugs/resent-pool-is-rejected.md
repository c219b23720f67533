# The messages of a reallocated block are called rejected

## Found by

Testers' scripts, `mixed/resent-pool-is-rejected` and `messages/resent-pool-rejected-after-reallocation`, at 57aff34f9.

## How it showed

Each copy was `Rjctd`, and the block then settled. Its confirmations had lost every `TxId`.

## Cause

A change of shares dropped the block's list of messages.

## Fix

The list stays. A message whose share has changed keeps only its reference there, which still leads to the block. The others are confirmed by their own terms, and the accounts that have no message share what is left.

## Test

`PoolsTest.afterAReallocationEachPartStillLeadsToItsBlockAndThoseThatStayAreListed`, and `IsoLinkTest` for the confirmations.
