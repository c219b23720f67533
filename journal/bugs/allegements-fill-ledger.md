# A counterparty's allegements fill a small ledger

## Found by

A tester of matching by name.

## How it showed

A ledger of 16 MiB with 20,000 allegements refused every instruction, even the purchases that would have cleared them.

## Cause

It took every offer, whatever its memory.

## Fix

Allegements have a share of the memory, and the rest go back to their senders. See [room for allegements](../room-for-allegements.md).
A sender that still runs 0.4.0 cannot be told, so its offers are kept as before.

## Test

`FullTablesTest.allegementsFillNoSmallLedgerAndAllComeInAsItDrains`.
