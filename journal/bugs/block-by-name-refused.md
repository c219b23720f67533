# A block by name was refused

## Found by

A tester of files and messages.

## How it showed

Only its first row named the counterparty.

## Cause

Each row was judged before the block was merged.

## Fix

A later row takes the first row's names before it is judged.

## Test

`FilesByNameTest.onlyABlocksFirstRowNeedNameTheCounterparty`.
