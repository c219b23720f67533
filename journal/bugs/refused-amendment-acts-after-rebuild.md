# A refused amendment acted after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A sale of 100 had matched, and its amendment to 900 got `already_matched`. Sent again after a rebuild it was taken, and the 900 settled with another purchase.

## Cause

In quarantine an instruction is unmatched, so it could be amended.

## Fix

The ledger [goes by what its counterparty says](../lost-matches.md), and refuses the amendment again. Until it has heard, the answer is `overloaded`.

## Test

`RebuildOpenMatchesTest.anAmendmentOfAMatchedTradeIsRefusedAgain`.
