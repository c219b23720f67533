# A refused list of instruments is half listed

## Found by

A tester who tried faults that other software has had, on real processes of `f7c1955e`.

## How it showed

A row after the 1,000th conflicted. `instruments --add` said that nothing was listed, and had listed 1,000 ISINs for good.

## Cause

The command sent batches, and gave one batch's error as the file's.

## Fix

It first reads the list, or what is in issue, and sends the rows that differ from it first. The depository stays the only judge, and refuses the first batch. The error names the ISIN. If a later batch fails all the same, as at the limit of the list or in an outage, the error says how many rows are listed.

## Test

`RulebookTest.aLongListThatIsRefusedListsNothing`, and its set-up for the first listing.
