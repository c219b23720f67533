# A row that was reported refused was paid

## Found by

A check of clients.

## How it showed

`instruct FILE` left a cut-off replica, and another refused the row with `unknown_account`. Once the account was opened, the first copy arrived and paid USD 100.

## Cause

Each layer had its own idea of which refusals are final. The client never qualified a file's rows, and the server took any refusal as the verdict on a batch that had gone unanswered.

## Fix

`ErrorCode.isLasting` lists the refusals that hold for every copy, and `ApiError.afterDoubt` turns any other into `unknown_outcome`. The client marks a resent file with a header, so the server words its rows in every format. Rows in doubt are counted apart.

Such an answer has status 504. With 200, a program that only checks `Tidewater-Refused` would take doubt for success.

## Test

`RefusedMeansNotDoneTest.aRowIsInDoubtWhileACopyOfItsFileLiesAtAnotherReplica` and `aRowIsInDoubtWhileItsFirstBatchMayStillArrive`.

## Cost

After a failover, a row that would have been refused may be in doubt instead.
