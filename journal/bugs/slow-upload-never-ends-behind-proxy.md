# Behind a proxy, a file that took over 25 s never arrived

## Found by

A check of clients.

## How it showed

A file of 3.5 MB went through an HTTP proxy at 100 kB/s. The client dropped each copy after at most 25 s and began again. After 123 s it gave `unknown_outcome` and no tickets. With no proxy it took 41 s.

## Cause

A proxy passes no heartbeats, so a slow call is a silent one. Patience stopped growing at 25 s for a file, and at 6 s for any other call or for the start of a download, whatever the timeout. A client pinned to one replica left out a file's allowance.

## Fix

A call that has been sent, and has then used up the longest patience, earns `Overtime`: its next try may be silent four times as long, and so on. Overtime ends with the call's timeout. It does not apply to a handshake, or on a connection that has had a heartbeat. Until a call has earned it, every try is timed as before.

Counting bytes sent as a sign of life was not taken. The kernel and the proxy buffer megabytes, so the client's last write can be long before the file arrives, and it does nothing for a slow answer.

## Test

In `ClientPatienceTest`, `aFileThatTakesLongerThanTheLongestUsualSilenceIsAnswered` and `soAreACallADownloadAndAFileForOneReplica`. `patienceEndsWithItsCallAndHoldsUpNoOther` guards the timeout.

## Cost

The shorter tries still come first, and use up some of the timeout: 26 s for a file, and for another call 18 s with one address or 42 s with three. If a replica behind a proxy falls silent during a try in overtime, the call waits for the proxy's error or for the end of that try.
