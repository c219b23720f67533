# Can a bookmark take the place of an uncovered ledger's tags?

## The problem

An uncovered ledger's clients hear only of work that comes before a tag at its referee, and it took a tag every 200 ms. That added about 270 ms to a trade on real processes, for as long as a keeper or its site was away.
A bookmark also shows a parent how far the log had got, and goes every 50 ms. A prototype that waited for the bookmark alone took the p99 after a site's loss from about 750 to 470 ms. It would also have let us delete the renewals.

## Why the tag stays

**A bookmark shuts no rival out.** Suppose that the old machines still run, and others start on a copy of their disks. The newcomers read the bookmark, find that they reach it, and swap the tag. The old group then places a bookmark, and tells a client of work that the newcomers lack.
`keeper.pml` finds this in nine steps (`WITHOUT=TAG_NOT_BOOKMARK`). A tag is swapped from the last one, so the loser learns of it before its clients hear anything.

A bookmark is also only in the parent's memory for 250 ms. With no keeper, it would be the one witness.

| Option | Verdict |
|---|---|
| Wait for the bookmark alone | The search above fails |
| Log each bookmark at the referee, check the tag after each, and have a start read the bookmark again after its swap | It looks safe, and spares the child's entries. But a client waits for a commit and a fresh read at the referee, which is no quicker than two commits. It adds states to the start, which has had the most bugs. Not built |
| Make the tag a function of the log's position | A tag has 64 bits. It would need the position, the history and the count of funds, and must look fresh when nothing has changed. Not built |
| **Take the tag on the bookmark's beat** | Chosen. No rule changes, and the two waits overlap |

## What it gained

These are from the simulator, with eight ledgers on machines of their own and 14 trades a second.

| | Mean wait, ms | Longest | Entries a second |
|---|---|---|---|
| Covered | 218 | 346 | 278 |
| Uncovered, a tag every 200 ms | 353 | 495 | 291 |
| Uncovered, a tag on the bookmark's beat | 249 | 345 | 708 |

On real processes with their four cores full, we switched between the two every 6 s while the keeper was paused. That was 86 ledgers at 100 trades a second, with only the quick compiler. The medians were 448, 425 and 453 ms with a tag about every 200 ms, and 582, 381 and 400 on the beat. Both took 2.5 to 2.8 cores. So a full machine gains little.

Each tag costs the child two entries and the referee one. So a referee now logs all the swaps that are waiting in one entry, and the beat lengthens on a full machine.
A ledger remembers 5,120 tags, which is now four minutes of being uncovered, and was seventeen. A referee that goes back further than that, unnoticed, halts its child.

A new leader waits 150 ms for its keeper's first answer, and not 400. In simulated cuts of a site, the slowest fresh read of a run fell from 856 to 554 ms at the median. That is both changes together, over 120 and 30 runs.
