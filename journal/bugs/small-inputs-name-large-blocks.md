# One entry of small inputs could set a thousand blocks to work

## Found by

Our own reading, when [the check of work](../work-and-heap-checks.md) was written for single inputs.

## How it showed

A ledger of three processes had 1,000 sales open, each of 1,000 allocations and with a priority. We asked each replica for its health all the while. Each figure is from one run, on a busy machine.

| Then, all at once | Longest silence, before | After |
|---|---|---|
| Their buyers instruct at another ledger | 2.2 s, and an election | 0.18 s |
| Their buyers instruct at the same ledger, in one batch | 2.0 s, and an election | 0.23 s |
| They are released | 2.1 s, an election, and nearly every answer `unknown_outcome` | 0.20 s, and all 200 |

## Cause

An entry was bounded by its bytes, and a message or a control of under 100 bytes can lock or book a whole block. Followers also saved entries up, and spread them over turns, by their bytes.

## Fix

- The leader looks up the block that each message or control names (`Scales`), and ends an entry's messages, and its requests, at 20,000 allocations each (`EntryWeight`). While blocks are on their way through the log, a control of an unknown reference counts as the largest.
- A batch cannot be split. So the small side of an internal block starts at the pace of retries, and keeps its priority meanwhile.
- A follower saves no entries up while a block is open, and counts their work towards its turn.

The ledger could instead have refused what is past an entry's weight. That would turn cancels away, and make links resend. The leader's choice changes no rule, so a wrong guess costs only time.

Timers are bounded by the log's time, and not by the entry. After a gap in the log, all the expiries that fell due in it come in one entry, since no outcome may be late.

## Test

`WorkJudge` now bounds each entry, by the figure that it had for one input. `BlockCrowdsTest` has the three cases. Also `EntryWeightTest`, and `BoundedWorkTest.smallPayersOfInternalBlocksStartAFewAtATimeAndKeepTheirPriority`.

## Cost

While a block is open, the leader decodes each message twice, and followers apply each entry as it commits. Throughput was not measured. With eight entries in flight, a ledger takes 160 messages about the largest blocks in each commit's round trip, and others wait behind them on their link. Internal ones start at 500 a second.
