# A backlog or an overload

**Decision: a route that has been carrying its load has slack. While it does, its window and its door both put up with more lag. A guess goes on if its counterparty comes as it ends.** [The manual](../docs/internals/overload.md#a-backlog-or-an-overload) has the rules. They came in `30d361b4`.

## The problem

[With a site cut off](where-the-time-goes.md#at-2754d6d7a) at 60,000 a second, 440,000 sides were refused and 32 to 911 accepted trades expired. Yet the median wait was under 2 s of the 18 that a trade had, and the machines were 80% full.

We gave `LoadModel` that shape: calm, then elections, then slow commits. It showed the same refusals at the same median. We printed each ledger's window every second, and every phase of each lost trade. There were three causes.

| Cause | What the trace showed |
|---|---|
| **The door took a lag for an overload** | Ledgers refused a sixth of their sides with no line and a half empty window. Slow commits made a lag of 400 ms, and refusing did not shorten it |
| **The window shrank for ever** | It holds 1.5 to 2 s of what settles, and grew only under a lag of 250 ms. Once a trade took 2.2 s, each round was smaller than the last. Sides then waited 3 s, lost their bids and took longer still. Of 500 a second, 200 settled beside idle capacity |
| **A guess ended as its other side came back** | In a queue a guess ends at half of its time, which is just when the last retries are taken. The buyer declined a lock that had crossed its withdrawal. It then held its offer back for a second and eight lags, which after a stall was longer than it had |

A lasting overload shows the same lag and the same short line, because the door keeps it so. No threshold on the present state can tell the two apart. Their histories differ: in an overload, more has come than the route has ever carried, or the line has grown long.

## What each change gained

Each figure is one deterministic run. "Slow commits" is 500 a second against a capacity of 700, with a stall of 2 s and then commits of 200 ms. "Elections" is 24 institutions with spikes, at 95% of capacity, where half of the ledgers stall for 1 to 2.5 s and all then stall at random.

| Change | Case | Without | With |
|---|---|---|---|
| Slack at the door | Elections: trades that never settled | 6.0% | 1.0% |
| | The same at 90% of capacity, with two seeds | 1.8%; 4.4% | 0.7%; 0.2% |
| | Capacity falls to 70% of the load for 13 s | 5.7% | 2.8% |
| Slack in the window | Commits of 160 ms at 560 a second: share of the load that settled meanwhile | 63% | 103% |
| | Slow commits, and one side in twenty comes late | 37%, and 2 lost | 94%, and none |
| The usual lag counts only while the lag lasts | Capacity falls to 70%, in a draft | 9.5% | 5.5% |
| All of these | Slow commits: trades that never settled | 29%, with slack at the door only | None |

Four changes to guesses were not run one by one. Together, in four cases with late sides, they left only sides that a calm ledger took with under 0.4 s in hand.

- A guess that the clock has ended goes on if READY or a lock comes before its EXPECT is gone.
- A buyer offers no later than ten seconds before it expires. This also [mended most near misses in a lag](bugs/near-miss-expires-in-lag.md).
- After a queue, a side whose counterparty has already offered needs time for notes, not only for a guess.
- A guess that has outlasted a queue does not end in its last five seconds.

**The cost.** A warm network that is then offered twice its capacity settled 90% with long turns, against 92% with no slack. Where the cash root is the limit it was 83% against 88% in the last 18 s, and the same over the whole run.

## On real processes

`bench --by-name` on `small` at 4,000 a second for 30 s, about a fifth over capacity. It ran on four cores of a busy machine, with the quick compiler only. Speeds varied, so each run's cost is beside it. No accepted trade expired in any.

| Build | Share of the ideal count | ms a trade |
|---|---|---|
| With slack | 97.6%; 100%; 97.8% | 1.14; 1.05; 1.17 |
| The same with slack held at 0 | 89.7%; 91.6% | 1.15; 1.14 |
| The build before it | 99.9% | 1.01 |

So at equal speed, slack refuses about a quarter as much. Those that it takes wait longer: the median was 3.4 s against 2.6.

Slack must not cost trades when the network really does slow down. So we took three of the four cores away for 12 s at 2,000 a second, and two at 4,000. We also offered 4,000 a second to cold processes with both compilers. In each of those three runs every check held, and no accepted trade expired.

## What failed

| Try | Result |
|---|---|
| Leave out 350 ms of lag and 3 s of wait, always | It mended the elections. But at three times the capacity, 62% settled against 85%, since ledgers no longer refused the same trades |
| A window of 3 s, always | After a slowdown to a fifth, 2,018 were lost against none |
| Be lenient until a line has stood for some seconds | Floods fell from 85% to 76%, and a backlog that was draining counted as an overload |
| Lose slack only to a long line | A warm flood built a line of 8 s first. Its sides lost their bids, and it stayed at 81% against 91% |
| Earn slack back at one speed | An overload's line empties now and then, so the slack came and went, and cost 4 points |
| Count the burst after a ledger's own stall as a flood | The largest ledger lost all its slack in the first second after the elections |
| Slack in the window whatever the commits take | With quick commits the lag is a real queue. A stall at half speed then lost 35 |
| Bid after a wait of 6 s, with a window larger by a square root | 7.5% never settled after the elections, against 3.3% |
| That square root, to favour light ledgers | The lightest seller's share stayed at 24 to 27%, against 26 to 28%. That case is decided by which ledger notices the flood one turn sooner |
| Take a long turn for a queue at a ledger that has settled nothing | A cold start at twelve times lost 97 against 554, but one at eight times lost 27 against none |

## What is left

- **A route with no slack can still shrink its window under slow commits.** With commits of 280 ms, 71% of the load settled, though none was lost.
- **A starved ledger refuses much.** With two of twelve institutions stalling for up to 1.5 s at a time, about a tenth of all trades never settled.
- No door can know of a slowdown that comes later. That is all that the tests of [cold starts](bugs/cold-start-expires.md) and of [floods with no ids](bugs/flood-without-ids-expires.md) still show.
