# Trusting pages of history

## Which page on a disk is the ledger's own

A restored ledger uses pages' numbers again. A page of the abandoned course has the right number and a sound checksum, and a replica [served such pages](bugs/failed-restore-leaves-false-postings.md) in statements.

| Option | Verdict |
|---|---|
| Delete a failed restore's pages when it fails | A restore that is killed deletes nothing. The next restore deletes them instead. That alone misses a replica that is simply started on the folder |
| Check each page against its neighbour | This was the first guess, and it is not enough. False pages chain to each other, and the first of them to the last true one. Only the break after the last false page shows, and a short statement never reads that far |
| Prove the whole chain back from the books, at each start | It is exact, but no statement could be given until all history had been read. Not built |
| Delete, at a start, every page that the books do not name | A replica with a damaged snapshot would delete all its history before it had another copy. Not built |
| Let no page become part of the books without having come from a peer, the keeper or the log | Chosen |

Only one path adopted pages unseen: a copy leaves older postings for later, and then skips those that the disk seems to have. It now leaves for later only what lies before the first place at which the disk holds anything. The rule needs no mark on disk, so a restart cannot lose it.

**Cost.** An empty disk rejoins as fast as before. A replica with a damaged snapshot, or one that died just after sealing a page, fetches its postings before it serves and not after. Where its peer lacks a page, it blanks its own, and asks the other peers and the keeper.

The check of neighbours was kept as a second guard, for disks that 0.4.0 has already spoilt. `Chain` fails a statement, an export, a testimony, a backup or a shipment that crosses a break, at one SHA-256 for each page. Nothing mends such a disk: empty it. [Pages that go to a peer](bugs/unchained-pages-go-to-peers.md) are checked too.

## How a long reader keeps its pages

A backup and a keeper's base copy what one snapshot names, and hold those files with `Shelf.hold`. The plan was to have statements, exports and testimonies hold theirs too.
But an export of 400 days reads the store for hours, and a hold would keep on the disk all that is shipped meanwhile. Any slow reader could then fill a replica's disk. Readers of postings therefore follow a page to the store, in `Shipments.complete`, and hold nothing.
A download that begins in the oldest file just as that passes its keeping time can still be cut short. It fails, and works when it is asked for again.
