# Shares stayed locked after a rebuild beside an older parent

Found by a tester of [the seller's tag](../the-sellers-tag.md), before it was released.

## How it showed

The depository came back under 0.4.0, and was rebuilt together with its child. The child's next sale kept its lock past the deadline.

## Cause

Only a witness doubted what a rebuilt neighbour had said that it speaks. A ledger that was rebuilt itself believed its backup, and sent a tagged lock, which 0.4.0 drops.

## Fix

A rebuilt ledger takes every route to be old until its neighbour speaks again.

## Test

`RebuildLevelsTest`.
