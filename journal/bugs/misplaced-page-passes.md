# Another ledger's page of history passed for this one's

## Found by

A check of the core.

## How it showed

A page of one ledger's postings landed in the same slot of another's file, on a machine that held both. A fresh statement listed the other ledger's movements, and a replica that copied from there gave the same.

## Cause

A page's checksum and number name neither its ledger nor its tape. Only an audit follows the chain of hashes.

## Fix

On disk the checksum is mixed with the names of both, so a misplaced page is a bad one, and is replaced from a peer. `upgrade` and `restore` write every page so. Backups and exports are unchanged.
Following the chain at each read would have cost a second page and a SHA-256, and would not say which of two pages is wrong.

## Test

`DiskShelfTest.aPageOfAnotherLedgerOrTapeInTheRightSlotIsNotFound`.
