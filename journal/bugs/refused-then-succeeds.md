# A first copy can succeed after its retry was refused

## Found by

The API's own documentation, which owned to it.

## How it showed

Over plain HTTP, a move gets no reply, its retry gets `insufficient_balance`, and after a credit the first copy is booked.

## Cause

A refusal does not use up a reference. A copy that was held up on its way has the same bytes as a new try, which must be carried out. So no ledger can tell them apart, whatever it remembers.

## Fix

Only the sender knows, so any write now takes `Tidewater-Resent: true`, and a refusal that can lift is then `unknown_outcome`.

Most late copies lie at a replica that is paused, cut off or without a leader, and there a closed connection shows that the sender has given up.
A replica now passes no write to a leader once its caller has hung up. With epoll, a hang-up is read in the same round as the bytes before it, so this holds for a paused process too, unless more was sent to it than its socket could take.

## Still open

A copy may be held up in the network or a proxy, between two replicas, or on a connection that its sender leaves open. Then nothing but the header tells it from a new try.
The Java client sends the header only within one call, so a command that is run again is open to this too, as the tester of clients showed. That tester's case, a stalled connection that the command had closed, no longer acts.

The tester of this fix showed two that still do: a hang-up that waits behind eight pipelined batches, and a copy that a cut-off follower had already written to its leader's socket.
A leader could refuse a copy that is over a second old. That would only shorten the window, and would stop every write over a link that is slower than that.

## Test

`RefusedMeansNotDoneTest.anyClientCanSayThatItsWriteIsACopy` and `aCopyThatLayAtAPausedReplicaIsDroppedIfItsSenderHasGone`, and `WriteTest.aBatchThatWasHeldUpIsDroppedOnceItsCallerHasGone`.
`aCopyThatComesAfterItsRefusalIsRefusedToo` is expected to fail.

## Cost

A write whose sender hangs up at once, without waiting for the answer, may now not act.
