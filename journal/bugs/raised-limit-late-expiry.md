# Under a raised limit, expiries came after the deadline

## Found by

A check of bounds.

## How it showed

With `open_instructions` raised, the last of 450,000 held sales expired 2.2 s after their deadline.

## Cause

Timers fired at 50 a millisecond, which fits only the default limit between expiry and deadline.

## Fix

The pace grows with the limit, so a full ledger always takes 4 s. Its place is stored in units that no limit changes, or a raise would move it by decades.

## Test

`CrowdTest.theMostThatARaisedLimitAllowsExpireByTheirDeadline`.

## Cost

Under a raised limit, an entry of a mass expiry or a date carries more.
