# A claimed pool's messages go on waiting, or are called rejected

## Found by

Testers' scripts, `clients2/claimed-pool-is-also-cancelled` and `clients2/claimed-pool-is-rejected-when-resent`, at 57aff34f9.

## How it showed

Messages that were sent again before the claim stayed open, so one `TxId` was confirmed and then cancelled. A copy after the claim was rejected.

## Cause

A claim did not end a waiting pool of its id, and noted its messages with no terms.

## Fix

A claim drops the waiting messages that its block has, and cancels any others. A copy is compared with its line in the block.

## Test

`PoolsTest.aClaimEndsTheWaitOfPartsThatWereSentAgainAndKnowsTheirCopies`.
