# Trades expired just after a late card was added

Found by a tester of [trunks](../one-trunk.md).

## How it showed

A seller instructed before a fund had its card. For up to 20 s after the fund had added it, their trades did not match.

## Cause

The seller's calls had grown rare, and the fund did not know that it had missed any.

## Fix

An institution remembers the last 1,024 circuits whose parcels it had to return. Whoever joins one calls at once.

## Test

`TrunkTest.aLateCardIsAnsweredAtOnce`.
