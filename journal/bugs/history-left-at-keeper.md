# Every replica lacks old postings that the keeper has

## How it showed

One replica was still fetching old postings, with the alarm `history_incomplete`, when the other two disks were emptied. All three then lacked those postings for good, and statements gave 503.

## Cause

A replica serves, and gives copies, before its old postings have come. The two empty disks copied from it, and not from the keeper. `PageRepair` asked only peers for a missing page, and gave it up once they all lacked it.

The same cause had a worse form. If a page of outcomes had rotted on the one disk that was left, no copy could finish, and the ledger never served again.

## Fix

`Salvage` asks the keeper for any page that no peer gives. The keeper's base must be an entry that this replica has applied, since restored books use page numbers again.

Asking for the page was not enough. The keeper holds pages only up to its last base, and entries after that, which at a large ledger is gigabytes.
A later page is made again, by applying those entries to a second copy of the books. Having a copy wait for all pages since the base would have been simpler, but would not mend a page that rots.

## Test

`HistoryFromKeeperTest`. Every case fails without the keeper's help, but the one that empties all three disks. No seed of the simulator empties two disks beside an incomplete one.
