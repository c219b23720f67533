# A first upload calls its own rows `sent_before`

## Found by

Testers of the clients, on real processes.

## How it showed

One run of `instruct FILE` marked new rows `sent_before`, once after a failover and once with 9,000 rows. Each row acted once, and its status and ticket were right.

## Cause

When a replica is lost, the client sends the file again to another. That one cannot tell the lost copy from an earlier run.
The case of 9,000 rows did not come back in four uploads on a crowded machine. It may have been a replica that the client took for lost.

## Fix

A replica knows its own second copy by [the log's time before the first](console-repeats-called-accepted.md). The client now brings that time along. It already calls `whoami` before each upload, and the reply has the time in a header, encrypted with the ledger's key.
Only a copy that follows an unanswered one bears it, so of two runs that overlap, the second still says `sent_before`. An amended instruction keeps its `instructed_at`, so its answer now also has the time of its present version.

| Option | Why not |
|---|---|
| `whoami` gives the log's time in clear | It is the time of the last entry, and would show a desk when others work |
| `whoami` gives the time of this client's newest instruction | The books would have to note that with every instruction |
| The client says how long ago it began | The replica's own time then decides, which has called a true repeat new |
| Each row keeps a mark of its upload | It widens every row and outcome |

## Test

`RefusedMeansNotDoneTest.aRowIsNewThoughTheClientSentItsFileTwice` and `aTrueRepeatIsNotNewThoughTheClientSentItsFileTwice`.
