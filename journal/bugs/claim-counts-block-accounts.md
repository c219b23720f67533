# A market claim's cents counted a block's accounts

## Found by

A tester's script, `secrets/claim-counts-block-accounts`.

## How it showed

A block's claim was about half a cent less for each account than its counterparty's.

## Cause

Each account was rounded down alone.

## Fix

The trade's total is rounded, and shared out on the running sum. Only the first page of a listing asks the parent, which could otherwise count the pages.

## Test

`MarketClaimTest.aBlockHasThePlainTradesTotalAndTakesNoHeap`.

## Cost

None.
