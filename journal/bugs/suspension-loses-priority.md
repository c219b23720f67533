# A trade lost its funds while its ledger was suspended

## Found by

A tester's script, `core2/suspension-loses-priority`.

## How it showed

After a suspension or a drain, priority 0 took the funds of priority 9 on half of the accounts.

## Cause

The parent refused each EXPECT while its link worked, so no stall showed, and the counterparty was taken for absent.

## Fix

A party remembers whether it withdrew its EXPECT. One that ends unasked counts as a stall of its route.

**Half of it is open.** If only the parent of the leg that it pays has suspended it, its EXPECT stands and its lock is refunded. A counterparty that declines looks just the same, and must not be able to keep those funds. A fix has to tell the child that it is suspended, which takes a new message. The script still shows this for its four sales.

## Test

`ExcusedWaitTest.aSaleKeepsItsSharesWhileItsBankHasSuspendedItsLedger`. `andWhileOnlyItsCustodianHas` is expected to fail.

## Cost

One bit in each row. A transfer's payer sends no EXPECT, so it still gives up its funds after 2 s.
