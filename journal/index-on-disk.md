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
- Merges are driven by the keys that are added, four pages at a step, so they are deterministic and never pause the loop for long.
