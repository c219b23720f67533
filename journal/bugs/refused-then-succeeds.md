# A first copy can succeed after its retry was refused

## Found by

The API's own documentation, which owned to it.

## How it showed

Over plain HTTP, a move gets no reply, its retry gets `insufficient_balance`, and after a credit the first copy is booked.

## Cause

A refusal left no trace. A copy that was held up on its way has the same bytes as a new try, which was carried out.

## Fix

The ledger [remembers the refusal](../at-most-once.md), and gives it to every copy. A new try takes a new reference, or proves that it was sent later.

0.3.0 had a header, `Tidewater-Resent`, which turned such a refusal into `unknown_outcome`. A new run of a command never sent it. It also dropped a write whose caller had hung up, which still saves work, but missed copies that lay between two replicas.

## Test

`LateCopyTest` in `ledger`, `RefusedMeansNotDoneTest.aCopyThatComesAfterItsRefusalIsRefusedToo`, and the simulator's late copies with `planted/forget-a-refusal.patch`.

## Cost

A program that sent a refused request again under the same reference must change.
