# A rotten page of postings with long padding halts its host

## Found by

The tester of the second fixes to marks and clocks, in one run with no control.

## How it showed

Three bytes rotted in a new page that ended in 125 bytes of padding. The process exited 70, and lost nothing.

## Cause

[The read-back](bad-postings-page-halts-host.md) takes 64 zeros for a write that the disk lost.

## Fix

None yet.

## Test

`DiskShelfTest.butNotOneOfPostingsThatHasRottedAndEndsInPadding` is expected to fail.
