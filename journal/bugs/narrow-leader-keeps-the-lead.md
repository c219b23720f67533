# A leader on a narrow or slow line kept the lead

## Found by

Seed 50636 at b063cac30, with `--aim slow-parts`. Then two testers' scripts, `limits/narrow-leader-keeps-the-lead` and `quorum/slow-leader-of-five-stays`.

## How it showed

In the seed, the lines of nine leaders narrowed at once to 2 KiB a second. One stayed for 9.9 s, and a trade was told after 10.45 s.
On real processes, a leader on 32 KiB a second stayed for up to a minute, and parties were told up to 25 s late. In a group of five with one follower down, a leader whose links were 200 ms slower never left.

## Cause

The leader had to find out that it was slow, and say so, over the same line. We replayed the seed on 0.6.0, and printed that ledger's messages:

| Seconds after the fault | |
|---|---|
| 0.2 | The spare gives up. The other follower hears a small frame every 100 ms or so, and does not |
| 1.2 | That one gives up too, but a frame has just brought the spare back. They go on missing each other so |
| 2.2 | Both have answered late for long enough, so the leader asks them to time each other |
| 5.9 | The first such question arrives. They take 4 ms, and their report joins the queue to the leader |
| 9.9 | No report has arrived. By chance both miss the leader at once, and elect another |

Besides, an invited leader asked nothing for 30 s, and a follower that was down never counted as late.

## Fix

[The followers decide](../bad-leaders.md), if those that find the leader late are a majority. That page has the cost.

## Test

`BadLeaderTest`. The stage `slow-parts` now also hands the lead over first, and draws groups of five with one follower down.
