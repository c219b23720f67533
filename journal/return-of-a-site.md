# A site returns as fast as there is room

**Decision: copies and leaders go back at the first chance at which a machine has room. Only a crowded machine puts them off.**

## The problem

After north came back at `2754d6d7a`, the p99 stayed above 1 s for about a minute. We took that for the cost of catching up. The samples of that run say otherwise.

| Seconds after the return | North; south; far, % busy | Copies begun in 5 s | The survivors' compilers, cores |
|---|---|---|---|
| Before it | 7; 75; 63 | | 4 |
| 3 | 43; 85; 72 | 115 | 20 |
| 15 | 34; 75; 61 | 48 | 6 |
| 35 | 47; 73; 61 | 30 | 4 |
| 55 | 48; 67; 52 | 28 | 2 |

- **The first five seconds were handshakes.** 12,400 connections were made, two thirds of them in three seconds. The compilers took 16 more cores for that cold code, and 82 leaders changed. A spike of the workload fell in the same second.
- **Copies cost little.** At six a second, the survivors' other threads took about one core more than in the cut.
- **The long part was our own pacing.** Copies were spread over up to 75 s, and a leader then waited 15 to 60 s more. So the network ran as if north were still lost, while north was half idle.
- **A replica that had copied passed for one that had just started,** whose code is cold. So its leader went on committing by way of the distant site for 15 s more. We saw that only on five real ledgers, whose p50 stayed at 430 ms for 17 s after the last copy, and then fell to 290.
- The worst waits around the return came from [a robbed follower](starved-leaders.md#what-went-wrong), and began before it.

## What changed

| | Before, at 80% busy | Now |
|---|---|---|
| A hub's copy begins | Within 27 s | Within 9 s |
| A leaf's | Within 75 s | Within 17 s |
| Either, while its leader's machine is over 85% busy | The same | It draws again, up to the old limit |
| Commits count on a replica that has its copy | After 15 s | After 2 s |
| A working leader goes home | After 15 to 60 s | After 3 to 12 s, while home is under 60% busy and clearly better |
| A run's first base, while the machine is over 85% busy | Unpaced | 4 MB a second |
| The handshakes of a host's own calls | On its loop | On a thread of their own |

`ReturnOfASiteTest` shows all but the last. None has a gain of its own measured on separate machines.
Five ledgers ran as processes at 290 trades a second, with north cut off for 28 s. Their p50 was back at its calm 300 ms 12 s after the return, and 28 s after it without the third change. That was one run each.

We did not spread the reconnections. A child's prompt call is also how a restored parent learns of it, and that must not wait.
So a p99 within 1 s ten seconds after the return needs one within 1 s during the cut: the last leaders are home only after about half a minute.
