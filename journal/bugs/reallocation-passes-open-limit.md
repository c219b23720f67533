# Reallocations take a ledger past its limit of open instructions

## Found by

A tester's script, `core2/reallocation-passes-open-limit`, at 57aff34f9.

## How it showed

Plain sales were each reallocated to 1,000 funds, and all were accepted, though a block counts as 200 instructions.

## Cause

A reallocation skipped the check of room.

## Fix

One that adds weight is `overloaded` while the ledger is at its limit.

## Test

`StatedTermsTest.aReallocationAddsNoWeightAtTheLimitOfOpenInstructions`.
