# A desk saw the hash of a block that it may not see

## Found by

A check of access.

## How it showed

A block spanned two desks. One desk's `locks` gave its hash, which that desk's statement leaves out on purpose.

## Cause

The listing hid only the client and the reference. The page's cursor held the hash too.

## Fix

Such locks have no hash, and are summed by account, asset and cut-off, so a cursor needs none either. A salted digest in the cursor would have failed at another replica.

## Test

`LockListingTest.locksThatADeskMayNotSeeAreSummedAndHaveNoHash`.
