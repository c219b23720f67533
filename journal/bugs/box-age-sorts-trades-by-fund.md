# The age of a box chains a pair's trades

Found by a tester of [the one pool of boxes](../one-pool-of-boxes.md).

## How it showed

An institution made 600 trades of its own between those of its three funds. Given the moments of the funds' nine trades, its custodian sorted them into three chains, and got each fund's holding exactly.

## Cause

A pair keeps the four boxes that it was last given, while the pool turns over. So the moment at which a note's box was opened dates that pair's last trade. A chain is a pair, and with one counterparty it is a fund.

## Fix

All the ledgers of two institutions share [one trunk](../one-trunk.md), so a chain is now a pair of institutions. That page has the cost. A pair that still has a card of 0.4.0 keeps its own channel, and the leak.

## Test

`TrunkTest.aBoxDoesNotShowWhenItsPairLastSpoke`.
