# A fund's dated sales stop the other ledgers in its process

## Found by

A check of the later fixes to memory, in one run.

## How it showed

A fund with four ancestors in its process sent dated sales until its first 429. When the date opened, unrelated ledgers that held under 1 KB refused new sales and accounts.

## Cause

[Only the fund's own share is capped](one-institution-stops-packed-network.md). Each ancestor adds EXPECTs that nobody counted when the sales were taken.

## Fix

Each ledger [keeps an eighth of an even share](../one-budget.md), whatever the others take. That comes out of the heap's margin.
A dated sale sends its ancestors nothing before its date, so it cannot be charged to them in advance. Instead, in a process of four or more ledgers, no one ledger takes the last quarter of the room. It is so refused a quarter sooner.

## Test

`MemoryBudgetTest.norWhenItHasFourAncestorsInTheProcess` and `norAreThoseAncestors`.
