# Behind a proxy, a download died at its second stall

## Found by

A check of the fixes to files and clients. No release had it.

## How it showed

A download stalled twice for 2 s, 85 s apart, and was cut short at the second.

## Cause

The [probe's connection](download-hangs-on-silent-replica.md) lay idle in between, nginx closed it, and the client took that for a lost replica.

## Fix

The probe is closed when data comes, and each silence gets a new one.

## Test

`ClientPatienceTest.aDownloadOutlastsASearchButNotItsReplica`.
