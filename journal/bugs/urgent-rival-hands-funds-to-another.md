# Funds that were given up for an urgent payment went to another

## Found by

A check of the fixes to liens and memory. No release had it.

## How it showed

A payment of priority 9 had a receiver that was 6 s late. Behind it were two of priority 0, one near its deadline and a smaller one with an hour to go. The smaller settled, and the other two expired.

## Cause

A lien [is given up](absent-party-holds-funds.md) for one that would expire, but the funds then go to the smallest need.

## Fix

The lien stays, and the urgent one alone is given a [pass](../liens-and-passes.md).

## Test

`AbsenceTest.whatIsGivenUpForAnUrgentPaymentGoesToNoOther`, and the contests of `NaiveWaitingTest`.

## Cost

If the third payment outranks the urgent one, it is tried first and may take the funds. The ledger cannot know that its receiver is there without trying it, and to pass it would be the worse inversion.
