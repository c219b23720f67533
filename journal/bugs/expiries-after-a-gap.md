# Expiries that fell due during an outage all come in one entry

## Found by

Reading the pace of expiries against [the bound on one entry's work](../work-and-heap-checks.md). It is still open.

## How it showed

A bare ledger was filled to its default limit with sales of one deadline, and its next entry was dated after that deadline. That one entry ended them all.
Each figure is one run in a new JVM, on a busy machine. It has not been shown on a running network.

| Open | Looks at accounts, where 330,000 are allowed | Processor time |
|---|---|---|
| 200,000 plain sales, short | 384,000 | 2.4 s |
| The same, funded, behind a stalled link | 784,000 | 1.8 s |
| 1,981 blocks of 1,000 allocations, short | 1,983,000 | 0.4 s |
| The same, funded, behind a stalled link | 5,945,000 | 1.5 s |

Each replica holds its loop for that long, once, and so holds up the other ledgers in its process. A raised limit makes it longer in proportion. Nothing is lost, and every outcome is right.

## Cause

`PartyTimers` lets 50 instructions expire for each millisecond of the log's time, so a gap of 4 s earns a full ledger's turns.

## Fix

None. These were weighed on paper, and not built:

| Way | Why not |
|---|---|
| At most 10,000 in an entry, which meets the bound for blocks | A full ledger then needs 20 commits in turn. Across sites 60 ms apart that adds over 2 s to the 2 s of work. After an outage of 3 s, the last would be told past the 6.75 s that they have, where now they are in time |
| At most a second's turns in an entry | Four entries of half a second each follow one another. That is still long enough to cause an election, and over the bound |

## Test

`BoundedWorkTest.andSoTheyDoAfterAGapInTheLog` is expected to fail. The one before it has no gap, and passes.

## Cost

None.
