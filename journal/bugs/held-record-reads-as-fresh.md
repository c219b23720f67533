# A payer read its old balance as fresh while its payment was held

## Found by

A tester of the core, on real processes.

## How it showed

The receiver had been told `settled`, and was excused while the cash root was rebuilt. The payer then got a fresh `overdue`, and its old balance.

## Cause

A held record is in no relay, so the root had nobody to ask, and answered the payer's SYNC.

## Fix

A root answers no SYNC of a child whose record it holds, nor of one that has forgotten its own records while any is held. The depository does so too for a trade that the cash root holds.
So below that child, a read that has to ask the root fails until the missing ledger returns or an operator decides.

## Test

`RebuildReadsTest.bothRootsWithholdFromThoseWhoseTradeIsHeld`.
