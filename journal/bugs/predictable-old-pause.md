# Books of 0.1.0 drew pauses that anybody could work out

## Found by

The journal of the timing leak, which admitted it.

## How it showed

It was not seen in a run. After an upgrade, a pause drawn before the next instruction followed from a key of zeros.

## Cause

The key is stirred by each instruction's entropy, and books of version 1 have none.

## Fix

Books with no key take a digest of their open instructions as one: references, accounts and secrets, which no outsider has.

## Test

`BusyDayTest.booksThatHadNoKeyForPausesHaveOneBeforeTheirNextInstruction`.
