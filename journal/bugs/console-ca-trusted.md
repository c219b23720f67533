# The console's CA was trusted for every site

## Found by

Our own review, before the release of 0.2.0.

## How it showed

The console's page advised importing the operator's CA, whose key could then sign for any website.

## Cause

The authority has no limit on names, and cannot have one, since a replica can move to any machine.

## Fix

`certificate for-browsers` writes the same authority with name constraints for the ledger's machines, and the page advises that file.

## Test

`AuthorityTest.theFileForBrowsersCountsOnlyForTheLedgersMachines`. With that file imported, Chromium and curl took a replica's certificate, and refused one that the same authority had signed for another address. Firefox was not tried.

## Cost

The file must be imported again after a `replace`.
