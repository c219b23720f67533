# A rotten page of postings halted a host

## Found by

A check of the core.

## How it showed

Three bytes of a new page of postings rotted at one replica. At its next sync of history the process exited with "the disk lost a write", though both peers had the page. Nothing was lost.

## Cause

Pages are read back before a snapshot names them, and any bad one was taken for a write that had failed in silence.

## Fix

A failed write leaves zeros or a short file. A page of postings with neither is handed to the repair from peers. Any other still halts the host, since only then is the log kept from which it can be written again.

## Test

`HistoryOnDiskTest.postingsThatRotBeforeTheyAreReadBackAreMendedAndHaltNothing`.
