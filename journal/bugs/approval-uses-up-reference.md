# An approved reference could never be used again

Found by a tester of clients.

## How it showed

A desk that numbers its trades afresh each day was refused the number of one that had been approved, long after it was forgotten.

## Cause

An approval was carried out as a release. A release uses up its reference, since a late copy would otherwise act on a later instruction.

## Fix

An approval lifts the hold directly. A late copy of it names the old terms, and so approves nothing else.

## Test

`FourEyesByNameTest.anApprovalLeavesTheReferenceFreeForALaterDay`.
