# Expiries that fell due during an outage all come in one entry

## Found by

Reading the pace of expiries against [the bound on one entry's work](../work-and-heap-checks.md).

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

An entry ends at most 5,000 instructions by weight, or more in proportion under a raised limit. While timers are overdue, the leader keeps two ticks in flight, so that one commits while the other is applied.
A tester paused a whole group on real processes, and 60,004 overdue instructions then ended within 0.8 s.

That left a full ledger 40 commits, and at 80 ms each they did not fit after the ladder's whole allowance of 4 s. So within 4 s of their deadline, an entry ends 10,000 plain instructions. A block counts as before.
To lift the bound there altogether would gain nothing: one entry of 2.4 s tells its outcomes no sooner, and costs its host the lead.

## Test

`BoundedWorkTest.andSoTheyDoAfterAGapInTheLog`. In `CrowdTest`, `afterAnOutageAFullLedgerExpiresByItsDeadline` charges 80 ms for each entry, and `aGapInTheLogDoesNotPutTheOutcomesPastTheDeadline` ends 6,000 in one.

## Cost

A full ledger needs 20 commits, where it needed one, and 40 if it is full of blocks. After an outage beyond the ladder's margins, its last outcomes come that much after its return.
