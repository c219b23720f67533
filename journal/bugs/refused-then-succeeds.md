# A first copy can succeed after its retry was refused

## Found by

The API's own documentation, which owned to it.

## How it showed

Over plain HTTP, a move gets no reply, its retry gets `insufficient_balance`, and after a credit the first copy is booked.

## Cause

A refusal does not use up a reference. A copy that was held up on its way has the same bytes as a new try, which must be carried out. So no ledger can tell them apart, whatever it remembers.

## Fix

Only the sender knows, so any write now takes `Tidewater-Resent: true`, and a refusal that can lift is then `unknown_outcome`. For a client that does not send it, the bug stays open.

## Test

`RefusedMeansNotDoneTest.anyClientCanSayThatItsWriteIsACopy`. `aCopyThatComesAfterItsRefusalIsRefusedToo` is expected to fail.
