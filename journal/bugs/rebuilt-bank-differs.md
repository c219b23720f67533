# A rebuilt bank differs from its parent

## Found by

The simulator, in one of `LostBooks`' seeds 1 to 500 at `71504c66`. It is seed 162, and the other 499 pass.

## How it showed

After its rebuild, a cash bank fell behind again with `omnibus_mismatch`. So its books and its parent's differ, which breaks promise 4.

## Why it is open

It is not traced. We do not know whether 0.5.0 has it, or whether a trade ends with one leg.

## Test

`SeedsTest.aRebuiltBankAgreesWithItsParent` is expected to fail.
`SeedsTest.someSeedHasAnOperatorHandALegDown` searches the same seeds in parallel, and fails whenever its threads reach this one.
