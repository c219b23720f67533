# The target again

**The question.** At `266c48667` the target's run told 75 parties late, and its three deepest dips came with a root's heap growing. Hubs now start with their whole heap, starved and slow leaders leave, hints are sent once, the door reads one lag, and crowded machines make fewer entries.
Is anybody still late at 100,000 a second while a site is lost, and is there a rate at which the whole run passes?

**The machines.** One machine's disk is full at a quarter of that rate, and it has no distance or robbed hosts. The target allows 512 cores, of which two thirds must carry everything, so fewer than [last time's](where-the-time-goes.md#the-targets-run) would not answer.

## The target's run

`fb9ed20e4`, by [the manual's method](../docs/reference/scale.md#method), once. Each machine read its kernel's counters every 5 s.
**It failed: 16 parties were told late.** Nothing was lost or half done.

The two columns are on different machines, and those of the earlier run lost more to other tenants. This run also carried all the changes at once, so it gives none of them a gain of its own.

| | `266c48667` | `fb9ed20e4` | The limit |
|---|---|---|---|
| Stolen by other tenants, % | 12 | 7 | |
| Share of the ideal count, % | 89.79 | 98.81 | 100 |
| Settled a second without north | 63,900 | 90,300 | 96,000 could settle |
| Told late; accepted and expired | 75; 143 | 16; 29 | 0; 0 |
| Trades refused before the cut; during it; at the return | 165,000; 3.9 million; 2.0 million | 0; 626,000; 84,000 | |
| Calm, in the median span: p50; p99, s | 0.97; 3.1 | 0.77; 1.4 | 0.07; 0.11, for 16 and 25 commits of 4 ms |
| Without north, the median span's p50, s | 3.3 | 1.4 | 0.36 |
| Elections in 5 s with no fault | About 10 | About 4 | |

A phase is one second's trades. A ledger has finished it when it has told its last settlement, and times run from the end of that second.

| Phase | Half of the ledgers | 90% | The last | The long tail | Why the last were last |
|---|---|---|---|---|---|
| Starting the processes (by machine) | 31 s | 39 s | 95 s | 56 s | Not traced |
| Calm, at 150 s | 0.65 s | 0.83 s | 1.06 s | 0.2 s | Not traced. They were other ledgers each time |
| Calm, at 159 s | 0.70 s | 0.89 s | 1.09 s | 0.2 s | The same |
| 3 s after the cut | 9.0 s | 10.3 s | 14.2 s | 3.9 s | Probably refused sides that tried again |
| 21 s after the cut | 10.5 s | 14.5 s | 19.5 s | 5.0 s | The same |
| 9 s after the return | 9.3 s | 11.3 s | 15.0 s | 3.7 s | The same |

| Share of the 512 cores' time, % | 0 to 240 s | 240 to 365 s | 365 to 400 s | 400 to 600 s |
|---|---|---|---|---|
| Computing; in the kernel | 33; 19 | 28; 16 | 39; 21 | 32; 19 |
| Waiting for a disk; stolen | 2; 7 | 1; 5 | 1; 6 | 2; 7 |
| Idle | 39 | 49 | 33 | 39 |
| Idle in north; south; the far site, of its own time | 31; 29; 57 | 90; 24; 33 | 45; 20; 34 | 32; 29; 56 |
| Replicas' and keepers' threads: cores that ran; that waited | 201; 234 | 174; 304 | 231; 379 | 197; 208 |
| A machine sent, Mbit/s | 72 | 56 | 104 | 75 |
| A machine's used memory rose, MB a minute | 56 | 69 | 408 | 32 |

### The late parties

All 16 were refunds at four institutions, told about 9 s after the cut. Each ledger's only near replica was on one machine, which was losing 20 to 37% of its time, and whose threads waited up to ten times as long as they ran.

Those replicas won their elections 3.6 to 4.4 s after the cut, and logged that they had 8 or 9% of the processor time that they wanted. Three handed over after 0.1, 1.4 and 2.7 s. The fourth had lost its keeper too, and stayed, since "no follower would do better".
So the rule for starved leaders now acts within 3 s, where it took 7. What is left is the slow election before it, and that a starved replica stands and wins at all. It is also still in every commit afterwards.

## The second run

The same network, now warm, ran `full-spikes --rate 70000 --seconds 180`, with north cut off from 54 s to 114 s. **It passed every check: nobody was late, and no accepted trade expired.** It settled 99.17% of the ideal count, with a p50 of 774 ms and a p99 of 6,709.
It is the highest rate known to pass, from one run that is shorter than the target's. The late parties above came from one robbed machine, so a lower rate may not be what saved this run.

| Seconds | 0 to 50 | 50 to 115 | 115 to 140 | 140 to 180 |
|---|---|---|---|---|
| The median span's p50; p99, s | 0.60; 1.01 | 1.2; 5.0 | 1.4; never | 0.53; 0.98 |
| Trades refused | 0 | 36,000 | 68,000 | 0 |
| Idle in south, % | 34 | 26 | 19 | 30 |
| Threads: cores that ran; that waited | 169; 149 | 158; 239 | 208; 346 | 175; 157 |

## What stands in the way

| Aim | What holds it | The measurement |
|---|---|---|
| A calm p99 of 1 s at 100,000 | The fixed cost of an entry, on machines where threads queue for a core | 30% fewer trades took only 11 to 16% fewer cores. The p99 was 1.3 to 1.4 s at 100,000, and 1.0 at 70,000 |
| A p99 of 1 s without a site | 25 commits of 20 ms, on the same crowded machines. The door then refuses some sides, which try again | The p50 alone was 1.2 s at 70,000 |
| 99% of the ideal count at 100,000 | Refusals all through the cut, and as north returns and takes its copies | 1.2% of the trades. At 70,000 the return refused more than the cut |
| Nobody late | A starved replica wins elections just as a site goes | All 16 late parties |
