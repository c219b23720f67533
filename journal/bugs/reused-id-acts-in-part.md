# A sese.030 with a used id is carried out in part

## Found by

A tester who played a back office.

## How it showed

A message `M-1` held one sale. A second message, also `M-1`, released two others. Its first request got `Rjctd` with `REFE`, and its second got `Cmpltd` and lifted that hold. The manual says that a sese.030 needs an id that its client has not used.
Each answer is true of its request, and no copy of a request acts twice.

## Cause

`MessageIds` keeps an id for each place in a message, since a long message takes several log entries and a copy must go on where the first stopped. A place that the first message did not have is still free.

## Fix

Open. Keep a digest of the whole message with its first request, and reject every request of a message whose id has another digest. Until then, give each message an id of its own.

## Test

There is none yet.
