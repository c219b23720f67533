# A ledger that had covered without its referee lost confirmed moves

## Found by

A tester of our fixes, on real processes.

## How it showed

The machines went back to when they were uncovered, and started before their keeper. The other parent's leader crashed with them. A fresh read lacked USD 6,001, though the keeper was whole.

## Cause

Our own fix for [restart-needs-parents](restart-needs-parents.md) let a bookmark stand in for a grant. A grant is logged, and the bookmark was only in memory. The model had taken it to be durable.

## Fix

While its turn has no grant, a ledger has the parent log each bookmark before it answers. Its writes then wait for that commit too.

## Test

`AbsentRefereeTest.uncoveredDisksDoNotHideWhatWasConfirmedWithNoGrant`.
