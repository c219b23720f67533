# A slow group deposed every leader that it elected

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

On a [crowded machine](../outside-check.md#late-outcomes-on-a-crowded-machine), a group of five went through 30 terms in 11 s, and 15 outcomes were late.
The simulator shows the same once an answer takes over about 1.15 s: no entry is ever committed again.

## Cause

Every wait in an election was fixed, and the round trip that a leader had learnt ended with its term.

- A new leader took the round trip for nothing. It told its followers that it was stranded after 150 ms, and resigned a second later, before the first answer could come.
- A voter held its next trial, and backed others', 150 ms after its vote. That deposed the winner before its first append had arrived.
- Rivals' trials crossed, so each backed the other and the vote was split.

## Fix

A vote's request and reply carry a time, so replicas know the round trip before there is a leader. Whoever has voted gives the winner twice that, and a new leader starts from the same figure.
A replica that has backed a rival which goes before it waits as long before it stands. A stranded leader resigns after 3 s, not 1, so one whose answers have only turned slow keeps the lead. Neither its followers nor its clients wait for that.

The cash root in the simulator, four seeds of 40 s each:

| From one moment on | Before: new terms; longest gap in the log | After |
|---|---|---|
| Round trips of 900 ms, and the leader dies | 1 to 3; 3.0 to 6.6 s | 1; 2.7 to 4.3 s |
| Round trips of 1.5 s | 16 to 18; all 40 s | 0; 1.6 s |
| The same, and the leader dies | 14 or 15; all 40 s | 1; 4.5 to 6.5 s |
| Each way takes from 0 to 900 ms, and the leader dies | 3 to 15; 8 to 40 s | 1; 2.6 to 5.4 s |

On 39 real processes, we delayed all traffic between them by 700 ms each way for 15 s of an outside check, at 40 stories a second with seed 680220860:

| Commit | Highest term | Outcomes late | Funded trades that expired |
|---|---|---|---|
| `89715f46` | 10, and 8 or more at 12 of the 13 ledgers | 83 of 2,903 | 3 of 765 |
| `b0cb7e42` | 3, and 1 at eight ledgers or more | None | 1 of 907 |

We first had each voter time the gap between a candidate's trial and its request, which needs no new field. That stopped the endless terms, but took up to five, and after a partition the gap is as long as the partition was.

## Test

`SlowGroupTest`.

## Cost

After an election that an outage slowed, the winner's death can take up to 6 s to notice.
