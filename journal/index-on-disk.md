# An index on disk

## The problem

The [first index](history-on-disk.md#finding-a-reference) was in memory, at 12 bytes a finished instruction, and each start built it again from history.
With the limit for a 2 GB machine, an institution refused all work after 4.3 million. A start took 21 s after 9 million trades, which would be 19 minutes at 500 million.
[Moves and refusals must now be kept for good](at-most-once.md).

Nearly every question is "is this key new?", and the answer is yes. So the cost that matters is that of a miss.

## The design

Sorted runs, merged eight at a time, on the same sealed pages as history. A level's runs leave it oldest first, so each level is one more series with one stretch of pages.
Snapshots, copies, backups, repair and the simulator's torn writes then needed no new mechanism.

- Keys are salted, and so spread evenly. A key's value gives its page, so a run needs no tree and nothing in memory.
- Each page begins with a filter in blocks of 64 bytes, each with its own checksum. A miss costs one block for each run, from a cache of fixed size or by one small read.
- The one key in 1,700 that passes a block wrongly asks a second one. Without that, a new key read a whole page once in 150, and now it is under once in 10,000. The index takes 17% more disk for it, which the table below does not show.
- Merges are driven by the keys that are added, four pages at a step, so they are deterministic and never pause the loop for long.

## Against two embedded stores

`experiments/index/IndexCost.java`, with random keys and 64 MiB of cache for each store. These are single runs on 8 cores of a busy machine (load average 40 to 60), with all files in the system's cache.
Times are the process's CPU, so they include background work, and at 3 million the compiler's. The other two were tuned only as that file shows, and were not run further for lack of time.

| Store | Keys | To add, µs | A miss, µs | A hit, µs | Bytes written a key | On disk | To open, ms |
|---|---|---|---|---|---|---|---|
| **Ours** | 3 million | 1.1 | 0.6 | 12 | 41 | 24 | 10 |
| | 30 million | 0.4 | 2.3 | 12 | 55 | 16 | 3 |
| | 300 million | 0.4 | 23 | 33 | 74 | 21 | 12 |
| | 500 million | 0.4 | 18 | 27 | 73 | 15 | 2 |
| RocksDB 11.8.1, partitioned filters, no log | 3 million | 5.6 | 2.4 | 9 | 15 | 24 | 563 |
| | 30 million | 6.2 | 13 | 30 | 55 | 42 | 917 |
| H2's MVStore 2.4.240 | 3 million | 19 | 4.0 | 7.5 | 456 | 458 | 465 |

Ours ran in a heap of 400 MB throughout. At 30 million a new key, which is one miss and one addition, costs 2.7 µs against RocksDB's 19.

The numbers did not decide it alone. An embedded store's files differ between replicas, so a copy, a backup or a restore would have to rebuild it or carry it by a second mechanism.
It has its own threads and syncs, of which a host of hundreds of ledgers would have hundreds, and the simulator could not tear its writes.

## Options that were not built

| Option | Why not |
|---|---|
| One run at each level, rewritten as it grows | A miss would ask five runs and not about eighteen. But it writes about four times as much, and a backup could not carry only what is new |
| One hash table on disk | One read for a miss, but every addition dirties a random page, and it cannot be trusted after a crash |
| One index for all three tapes | A run with one move in it could never be dropped whole |
| Mapping the filters into memory | See below |

## What is left

**A miss is cheap only while the filters fit the cache.** They take 2.7 bytes a key, so 64 MiB holds 24 million keys, and a ledger with a memory limit of 8 GiB holds 190 million. A side of a trade adds two keys and asks after up to two.
Past that, each large run costs a system call of about 2 µs here, and there are up to a dozen. With 500 million keys that is 18 µs a key, and the loop would stop near 20,000 sides a second.
The next steps are to make those reads beside the loop while an entry is being replicated, or to map the files, which makes a bad sector a signal and counts the files as resident.

A start still reads the newest 16 MiB of each series, and syncs every file that it finds. A bad page that an entry needs still costs the replica its snapshot and a whole copy, where one page from a peer would do.
Books of an earlier release get their index by reading their kept outcomes once, in `upgrade`.

## Wrong guesses

- **A page filled to 88% seldom overflows,** but only at 16 KiB. At 512 bytes one in five did, and such a page rules nothing out. The spare room now follows the square root of the capacity.
- **Keys collided 4,000 times too often** in the first test. Its salt was 7. With secrets as a ledger draws them, 20 million references had 1 to 4 collisions, against 1.4 expected.
- **Copies needed no change.** The test of a slow link had never had pages to copy. With the register it had, and the window that had grown on slices asked for eight pages in one message, which outlasted the taker's patience. Pages now start with a new window.

## The sizes of runs, and checkpoints

**The index** maps a reference, a hash or an event to the pages on which it may be, and each hit is confirmed on the page. Each tape but the postings has one, in files such as `outcomes_1-*` to `outcomes_5-*`.
The newest 32,768 keys are in memory and in snapshots. They then become a sorted **run** of pages, and eight runs of one level are merged into one of the next, a few pages at a time.
Each page has a filter, so a new reference costs one 64-byte block for each run, and no page. These pages too are the same on every replica, and a start builds nothing.

**A checkpoint** states every balance that is not zero. It is written a few accounts at a time, amid later postings. Retention drops only what lies before one. A busy ledger writes one every 2.3 hours, if its postings since
take 16 times the space of the last; a quiet one, every 25 days.
