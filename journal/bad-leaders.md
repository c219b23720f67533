# Who judges a bad leader?

**Decision: the followers judge a leader's line, and need no word from it. The leader judges its own disk and processor. No excuse is absolute, and every decision is logged.**

## The problem

A leader that was slow and never silent could stay for a minute. [Its rule](slow-parts.md) had the leader ask its followers to time each other, wait for their report, and invite one. That failed in five ways:

| Why it stayed | Shown by |
|---|---|
| The question, the report and the invitation all queue on the narrow line | [Seed 50636](bugs/narrow-leader-keeps-the-lead.md): the question took over 3 s, and no report arrived in time |
| An invited leader asked nothing for 30 s | `limits/narrow-leader-keeps-the-lead` |
| Every follower had to answer late, and one that is down never does | `quorum/slow-leader-of-five-stays` |
| A flooded leader asked nothing. But work that waits for slow commits counts as a flood, so a narrow line can excuse itself | Read in the code. It may be why that script's control once failed |
| A follower said nothing while its machine was 60% busy, or within 2 s of one slow sync | Read in the code. It may be that too |

A leader with a slow disk also [never asked whether it was starved](bugs/lost-site-tells-late.md#the-starved-leader-with-slow-syncs).

## Options

| Option | Verdict |
|---|---|
| Keep the leader as judge, and mend each excuse | It cannot mend the first row |
| Followers stand when nothing has committed for some seconds | Not built. A narrow line goes on committing, ever later. And a group that is slow all over would hold elections |
| The first follower to find the others quick stands at once | Not built. It is often the spare, whose log is too short. The slow leader has the longest log, and could win again |
| Followers time the leader's words one way, by its clock | Not built. Clocks drift, and an append already says when the follower's last answer left |
| **Followers that find it late time each other, and give up together** | Chosen. The usual election then picks the best log |
| Hand over from a slow disk to the only follower | Built, and dropped. That disk is in every commit either way. With syncs of 400 ms a payment took 2.3 s from the slow leader and 2.0 s from the sound one, and the move stalled all for 1.5 s |

Load follows the lead, and a follower seems quick because it has less to do. So under load a trip is late only from 1 s, and each further leader is borne four times as long, up to 32 s. The leader says in each append whether it is flooded.
The [manual](../docs/internals/replication.md#when-followers-leave-a-slow-leader) has the rule.

## What it gained

One run each, on three shared cores, or in the simulator.

| How long the bad leader stayed | Before | After |
|---|---|---|
| `limits/narrow-leader-keeps-the-lead` | 39 to 60 s | 5.8 s on busy cores, with nobody told late |
| `quorum/slow-leader-of-five-stays` | All of 60 s | 3.2 s from the first of its ten steps |
| Its control, with no hand-over first | 6 s, and once 43.5 s | 5.3 s |
| `limits/starved-leader-stays`, on three cores, at 200 and 600 trades a second | All of 40 s | 4.8 and 4.7 s |
| A line of 2 to 8 KiB a second, simulated | Up to 9.9 s | 0.9 to 1.4 s |

**The starved leader's hand-over did not save its trades.** The sound leader accepted more than its starved follower could carry. Nobody was told late in these runs, before or after:

| Accepted trades that expired | At 200 a second | At 600 |
|---|---|---|
| The starved leader stays | 0 of 4,412 | 34 of 2,518 |
| It hands over | 200 of 5,785 | 812 of 7,744 |
| The only follower is starved from the first | 0 of 5,477 | 240 of 1,011 |

The cores were full even before the fault, so those are rough. Only the door can mend this.

## What it costs

- A slow leader now loses an election, and does not hand over. Entries that had reached no follower are lost, and their clients send them again, as in any failover.
- A follower compares two numbers for each append. There is no new timer, and no message while the leader is prompt.
- It is not less code. The rules for a full or robbed machine, and for going home, were tuned on 128 machines, and are unchanged.

## What is left

- Round trips of under a second are borne on busy machines. With two scripts on three cores, the slow leader of five stayed for 47 s.
- With one replica of three away, nobody can tell whose line is slow, and the leader stays.
- A starved replica that is the only follower is still in every commit.
