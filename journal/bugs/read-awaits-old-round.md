# The cash root's fresh reads hung after it was covered again

## Found by

The simulator.

## How it showed

On a healthy network, a fresh read at the cash root failed seconds after its keeper had returned.

## Cause

A read that had asked the depository while the turn was being logged counted as having asked the keeper. It then waited for a round of an earlier feed, and every later read waited behind it.

## Fix

`Fence` remembers which feed it has asked.

## Test

Seed 18 of `SeedsTest` failed before the fix and passed after it. There is no scripted test.
