# No change tells that a waiting instruction has turned short

## Found by

A tester's script, `mixed/turning-short-is-not-pushed`, at 57aff34f9.

## How it showed

A sale's shares were moved away, and only look-ups said `short`.

## Cause

An instruction that waits for its counterparty is not woken by a posting, and a feed looked only at what was woken. A large block's brief view never showed it either.

## Fix

[A slow walk](../feed-recheck.md) follows each posting, and a feed's view of a block visits its accounts.

## Test

`FeedsTest.oneThatWaitsForItsBuyerIsToldAsItsSharesGoAndComeBack`.
