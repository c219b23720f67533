# A starved leader leaves, by its own loop's measure

**Decision: a leader whose own loop hardly rests, and is denied much of the time that it wants, hands over within a second or two to a follower whose loop fares much better. Nothing runs at a lower priority.**

## The problem

In two runs of three on 128 machines, losing a site [told 142 and 231 parties late](bugs/lost-site-tells-late.md). In the third a robbed root also kept its lead, and stalled everybody for 15 s.
Leaders [had been made to stay](steady-leaders.md), since they went by readings of the whole machine. Those are slow, and the same for every leader on it.

We went back to the third run's samples of each thread, at `2754d6d7a`. We looked for loops that wanted a processor for over 87% of two seconds, counting their share of what was stolen, and that ran for under 60% of that.

| Part of the run | Such loops, of those that ran a tenth of the time | Which, and the share that they got |
|---|---|---|
| Calm at 60,000 a second | 0 to 3 | The depository's leader for all of its stall: 23 to 39%. Leaves on one machine that lost half its time |
| Without north | 2 to 16 | `custodian-001` and `custodian-002` for the whole cut: 12 to 29%. Three hubs on the late parties' machine: 11 to 23% |
| Calm at 100,000 | 0 to 9 | Mostly leaves on a few machines, for several seconds each: 12 to 30% |

Those custodians head the list of slow trades in the cut, with means of 2 to 4 s. They stayed because a ledger with children never left the near sites for load.
So this one test picks out the trouble among 2,001 loops, and it does not fire in herds.

## Options

| Signal | Verdict |
|---|---|
| Read the machine's stolen time more often | It misses a full machine and a container's quota, and moves all of a machine's leaders at once |
| The leader's queue, or the length of its turns, against its follower's | A follower always has less to do. A root that is only overloaded would pass its lead round for ever |
| The share that the loop is granted, alone | Half of all loops on a near machine get under 45% when calm, and keep up |
| **That share, but only while the loop hardly rests** | Chosen. It says that work waits, and that a processor is what it waits for |

## The rule

- Every half second a loop reads how long it ran and how long it waited to. Followers report their share with each answer.
- A leader adds up the time that it loses while starved, and leaves at 0.6 to 1.2 s, which each draws for itself. So a spike of a second moves few, and the first to leave a machine may relieve the rest.
- While the other near site is there, it goes to the distant one only after twice that, and only if it gets under 30%. The largest institution got 45% for seconds at a time, and nearly kept up.
- A loop remembers its worst time for up to 25 s. Or it would look well as soon as it followed, and be handed the lead back.
- An attempt may last 1.5 s. The usual 300 ms is shorter than one turn of such a leader, and if it is uncovered, each turn logs a tag that the successor lacks.
- It applies only where `leaders` are listed. On one machine no replica is better off.

An institution's local work can keep its loop from resting, and so bear on who leads. But that needs a machine that denies it two fifths of its time, and neighbours then see the delay in any case.

## What it gained

Five ledgers ran as processes in three network namespaces, one of them 20 ms away, at 190 trades a second. At 12 s north's processes were moved to one core, beside 20 busy loops, for 20 s. One run each, on a noisy machine:

| | Before | After |
|---|---|---|
| The two hubs that north led handed over after | 8.3 s; never | 1.8 s; 2.8 s |
| p50 in that spell | 1.0 to 2.6 s throughout | 1.3 to 2.3 s for 4 s, and then 0.4 s |
| The longest wait | Some never settled | 3.2 s |
| Sides refused | 1,193 | None |

The machine's own readings hardly showed that trouble, so this favours the new rule. The niceness went in the same change: beside those busy loops a leaf's turns took up to 11.7 s with it, and up to 2.7 s without.

## What went wrong

- We first asked a successor for 20 points more. Where all three sites were full, a root that got about a twentieth of its time then stayed for 17 s. The margin now shrinks with the leader's share.
- A leader's share was first smoothed over its good times too, and took 3 s to fall far enough.
- A spare answers only once a second, so the other near site seemed gone, and the lead went to the distant one.

Nothing helps a ledger whose two live replicas are both starved. In that run one custodian's only follower lost nine tenths of its machine, and held up its routes for 7 s.
