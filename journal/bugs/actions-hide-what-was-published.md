# The record of actions hid what was published

Found by a tester who tried other software's faults.

## How it showed

A tolerance was set to 4,750 and back. Both rows said only `USD`.

## Cause

The row had a summary, with no figures.

## Fix

It has every tolerance, every hour and holiday, and every ISIN with its decimals. A listing of 1,000 ISINs takes about 40 kB of history.

## Test

`GazetteTest.theRecordOfActionsHasWhatWasPublished`.
