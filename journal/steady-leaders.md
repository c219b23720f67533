# Leaders that stay, and a paced return

**Decision: a ledger with traffic changes leader only for a lasting gain. A lost site's leaves are shared out at the election, and a site that returns catches up a little at a time.**

The figures are from two runs of `full-spikes` at 60,000 trades a second on 128 machines of four cores, with north cut off for 42 s. Many other changes lay between them, so no row is one change's own gain.

| | At `eecf645c9` | At `58c030431` |
|---|---|---|
| Leaders on a near machine | 0, or 15 to 17 | 0 to 14, spread |
| Changes of leader when calm | 2 to 6 a second, the roots' among them | As many, but 84 of 87 were leaves' |
| Led from south; from the far site, late in the cut | 572; 95 | 364; 302 |
| Parties told late | 142 | None |
| Accepted trades that expired | 911 | 371 |
| p50 in the cut | 1.3 to 2.3 s | 4 to 6 s for 20 s, then 1.5 s |
| p50 at the return | 4 to 5 s | 2.3 s at worst, and under 1 s after 20 s |
| p99 within 1 s | Never, in the cut | Never in the cut, and about a minute after the return |

**The aim of a p99 within 1 s is missed, by far.** [A third run](where-the-time-goes.md#at-2754d6d7a) had the changes under "Since those runs", among others. In its cut, leaders changed about once a second once the elections were over, and one re-elected itself, where 27 had. But it told 231 parties late.

## Where the time goes

- **Elections are not the cost.** They took about 0.3 s.
- **Distance alone fits.** In the simulator, with idle processors and 106 ledgers, p50 and p99 are 310 and 430 ms when calm, and 560 and 803 ms without north. A usual trade waits for 14 commits, and the slowest for 23.
- **Waiting for a core does not fit.** In the cut both sites were 78% busy, and threads waited 2.5 times as long as they ran. So the backlog of the first seconds took 25 s to drain.
- **A new leader began with the least [budget of work](one-budget-of-work.md),** which made that backlog worse. `8817d6e84` mends that in a model.

## What changed between the runs

- **Peers are scattered.** The herd was not leaders reacting together, as we first thought. `provision` had paired machines, so that all of one's ledgers had their other near replica on one other.
- **A working leader** leaves a robbed machine only after 6 to 24 s, and goes home only to a machine with more room. A ledger with children never leaves the near sites for load.
- **Copies are spread by the machine's load,** and fetched in short rounds. Before, 529 replicas copied at once, and the load nearly doubled. A first try did nothing, since any client at a replica let its copy skip the wait.
- **A parent answers for its uncovered children on a beat,** and not with an entry for each.

## Since those runs

- **A lull is not room.** Near machines hovered around 85% busy, so leaves left at each spike and came back at each lull. A follower now counts as busy as it has lately been at worst, and crowding must last for 10 to 40 s.
- **Leaves are shared out at once.** The far replica is a spare, so its log is shorter and it seldom wins. South led 587 ledgers five seconds after the cut, and then shed 236 over half a minute, each with a second stall and cold code. Such a leaf now hands over as soon as it has won, which takes 35 to 55 ms more in the simulator. Its trades then wait about 100 ms longer than from an idle south.
- **A handover stops every entry.** Tags were still logged during one, so a bank with uncovered children refused its vote to the follower that it had invited, and won again itself. One bank did that 13 times in the cut, and stalled for 200 to 340 ms each time.
- **Fewer wakings.** Bookmarks ride with messages and appends, a spare hears of them five times a second, and a napping leader listens only to its followers and its keeper.

| In the simulator, a second (29 ledgers) | Before | After |
|---|---|---|
| A hub's leader: packets | 343 | 297 |
| A leaf's | 104 | 85 |
| A root's | 1,617 | 1,351 |
| A root's spare: turns | 144 | 20 |

With five real ledgers on four full cores, packets fell by 30% and wakings by 24%. The waits there were too noisy to compare.

## Left to do

- **Staying put had a price.** In the third run a root kept its lead on a machine that lost 56% of its time, and stalled everybody for 15 s. [A starved leader now leaves](starved-leaders.md), and [the return is quicker](return-of-a-site.md).
- Keepers take about an eighth of all processor time, with three threads to wake for each sync.
- Small leaves and their keepers ran at a niceness of 5. [No gain was measured](where-the-time-goes.md), and it starved them further, so it is gone.
