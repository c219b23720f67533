# A listener that threw an Error got its event again

## Found by

A check of clients, by reading the code.

## How it showed

A `follow` listener threw an `AssertionError`. The subscription did not fail, and gave it the same event again.

## Cause

Only a `RuntimeException` was caught. Anything else closed the connection, and the client resumed from the last event that was taken.

## Fix

Whatever the listener throws fails `ended()`.

## Test

`ClientFailoverTest.aListenerThatThrowsAnErrorEndsItsSubscription`.

## Cost

None.
