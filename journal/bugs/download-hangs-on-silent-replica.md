# A download ignored its timeout

## Found by

A check of clients.

## How it showed

A replica was paused in the middle of a statement. `statement --timeout 5` was still waiting after 70 s.

## Cause

A replica sends nothing while it searches history, so the client allowed half an hour of silence.

## Fix

After a second of silence the client asks that replica for any answer on a second connection, and fails the download if none comes within its timeout. A shorter silence would have broken long searches.

## Test

`ClientPatienceTest.aDownloadOutlastsASearchButNotItsReplica`.
