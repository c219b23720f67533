# The age of a box chains a pair's trades

Found by a tester of [the one pool of boxes](../one-pool-of-boxes.md).

## How it ended

In 0.6.0 no pair has a channel or a door of its own, so the case that was left open is gone, and so is its test. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## How it showed

An institution made 600 trades of its own between those of its three funds. Given the moments of the funds' nine trades, its custodian sorted them into three chains, and got each fund's holding exactly.

## Cause

A pair keeps the four boxes that it was last given, while the pool turns over. So the moment at which a note's box was opened dates that pair's last trade. A chain is a pair, and with one counterparty it is a fund.

## Fix

All the ledgers of two institutions share [one trunk](../one-trunk.md), so a chain is now a pair of institutions. That page has the cost.

At first a pair kept its own channel, and the leak, until both operators had added new cards. An upgraded ledger now writes once to each such counterparty, at a random moment, with its institution's key in bytes that 0.4.0 skips. Once both are upgraded the pair moves by itself.
That costs one note and its answer for each old card, and the counterparty learns what a new card would have told it. A drained ledger waits until it resumes.
A move starts a new session, which gives allegements new ids. `.ci/check-switch` failed on that, so a pair now waits until it has none. One that always has some must still add new cards.

The leak lasts while the counterparty runs 0.4.0, which keeps the boxes that it was given and writes to no others.

## Test

`TrunkTest.aBoxDoesNotShowWhenItsPairLastSpoke` and `pairsThatKeepTheirOldCardsShareATrunkOnceBothSidesAreUpgraded`. `norDoesABox` has a counterparty that is not upgraded, and is expected to fail.
