# A pair's first call shows which cards were added together

Found by the review that followed [the leak of spare boxes](custodian-sorts-trades-by-fund.md).

## How it ended

In 0.6.0 no pair has a channel or a door of its own, so the case that was left open is gone, and so is its test. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## How it showed

From the code and a test. A fund that adds a directory opens one door for each card, in one burst. A counterparty's first trade by notes calls at one of them.

## Cause

A door's address follows from the pair's key, and must be open before the other side calls. So a custodian can tie each pair's first trade to a burst, and may guess that a burst is a fund. Later trades use pooled boxes. By the code, each fund also opens its doors in a run of its own after a hub is rebuilt, which counts the funds.

## Fix

An institution has one door for each other institution, at [their trunk](../one-trunk.md). A second fund that adds a card opens nothing, and after a hub's rebuild only the trunk calls.
A ledger that began under 0.4.0 also opens each pair's own door, until it has rotated its card and retired the old one. It [calls there at its upgrade](box-age-sorts-trades-by-fund.md), so no trade does, unless the counterparty still runs 0.4.0.

## Test

`TrunkTest.aFirstCallDoesNotShowWhichFundAddedTheCard` and `neitherDoorsNorCallsNorARebuildOfTheCustodianShowWhoTalks`. `norDoesACallShowTheFundWhileItsCounterpartyIsNotUpgraded` is expected to fail.
