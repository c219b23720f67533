# A wait that an outage cut short read as a refusal

## Found by

A check of clients, by reading the code.

## How it showed

`instruct --wait` printed its receipt, and then failed with `unavailable`, a code that says that nothing changed. The trade could still settle, so a script that instructed afresh would trade twice.

## Cause

The error of a look-up was passed on as the command's own.

## Fix

Any failed look-up during the wait is `unknown_outcome`. The command says that the instruction was accepted and may still settle, and names its reference. It still exits 1, since it did not see it settle.

## Test

`OwnConflictTest.aWaitThatIsCutShortSaysThatTheTradeMayStillSettle`.

## Cost

None.
