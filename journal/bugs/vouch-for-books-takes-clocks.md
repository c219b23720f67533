# Vouching for the books also let wrong clocks into the log

## Found by

A check of the fixes to time.

## How it showed

A ledger started with its clocks an hour ahead and one parent down. The other vetoed the leap. The operator vouched for the missing parent, and the log was then an hour ahead for good.

## Cause

The first fix for [clocks-stay-ahead](clocks-stay-ahead.md) let any vouch at the leader overrule the veto.

## Fix

No vouch does. The wait ends when the wrong clocks are put right, on whichever side they are.

## Test

`LogTimeTest.noVouchOutweighsAParentsTimeButPuttingItsClocksRightDoes`.
