# A sese.030 with a used id is carried out in part

## Found by

A tester who played a back office.

## How it showed

A message `M-1` held one sale. A second message, also `M-1`, released two others. Its first request got `Rjctd` with `REFE`, and its second got `Cmpltd` and lifted that hold. The manual says that a sese.030 needs an id that its client has not used.
Each answer is true of its request, and no copy of a request acts twice.

## Cause

`MessageIds` kept an id for each place in a message, since a long message takes several log entries and a copy must go on where the first stopped. A place that the first message did not have was still free.

## Fix

The ledger keeps three digests: of the id, of the id with all that the message asks, and of that with the request's place. A message whose id is used, and whose second digest is not, is rejected whole.

## Test

`MessagesTest.noRequestOfALongerMessageWithAUsedIdActs`, in one file and in two.
