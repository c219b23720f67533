# A rebuilt fund's fresh balance lacked a settled sale

## Found by

A tester of the core, on real processes.

## How it showed

An institution and its fund were rebuilt together. The sale's legs were in the institution's suspense, and both gave the fund's old balance as fresh.

## Cause

A read was refused only for a debit in the ledger's own suspense.

## Fix

A ledger whose parent has said that legs are unplaced asks that parent at every fresh read. The parent answers no SYNC, and gives no omnibus, of a child that may own such a leg. A credit in suspense now stops reads of its asset, as a debit did.
The cost is that such a child has no fresh reads until its parent's suspense is clear. A child that lost nothing is not affected.

## Test

`RebuildReadsTest`.
