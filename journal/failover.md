# Failing over in a quarter of a second

**Problem.** With seven leaders on one route paused a second apart, a fund booked two refunds 160 and 245 ms after their deadlines. A silent leader cost 1 to 1.25 s, and the
ladder allowed for two. Seven failovers must fit into a descent that still lets a ten-second trade settle. The same timeout raised p99 from 0.35 to 1.7 s when the cash root's leader was cut off.

## A core of our own

We had [chosen MicroRaft](consensus-library.md) so that elections and log matching would rest on code that others had run. By now its adapter was 1,105 lines, and reached into its state to
mend pre-vote, rewind followers, thin its messages, trim its log, bend its clock and catch the exceptions that it swallowed.

| Needed | With the library | With our own |
|---|---|---|
| A timeout that follows the round trip, and starts when work is waiting | Whole seconds of a scaled clock, checked on the heartbeat. We would skip its clock and call its pre-vote by hand | `LeaderWatch` |
| No split vote when both followers give up together | A stagger, paid on every failover | A tie-break in the trial |
| Several entries in flight | One append at a time for each follower. We would replace its sender | `Replication` |
| An idle group that rests | Its heartbeat and timeout are fixed for good | Each append says when the next is due |

That would have left the library only its vote counting. We wrote the core in the manner of etcd/raft, with no thread or I/O, behind the adapter's methods. The risk is a new bug in
old ground. Against it stand the module's tests, the simulator's judges of elections, durability and recovery, and the planted bugs, all of which predate it.

## Noticing

| Option | Verdict |
|---|---|
| A shorter fixed timeout, with faster heartbeats | Idle ledgers pay, and every collector pause is an election. Not built |
| Stand as soon as a neighbour complains | A neighbour could unseat a leader. Not built |
| **Ask the leader when there is cause, and give up if that goes unanswered** | Kept. A false alarm costs a few small frames |
| Step down as soon as a majority is late | A follower's hiccup would cost an election. The leader marks its appends instead, and the followers decide |
| Widen the ladder | It costs every trade its last seconds, and changes what running networks have agreed. Not needed |

In the simulator, seven pauses in turn then took 1.7 s of the 5.75 s descent; 2.7 s with replicas 20 ms apart, and 4.6 s at 60 ms. On 36 real processes each took 285 to 357 ms.
On badly crowded cores seven took 2.8 to 3.5 s, and still no deadline was missed. The core passed 1,900 fresh seeds, and the simulator caught the six planted bugs in replication that we ran and four new ones.

The wait follows each host's own stalls. At first each stall could only double it, and replicas that stalled for 350 ms every three seconds held seven elections before they
had learnt. It may now grow fivefold, and a stall of over a second teaches nothing, or a run of real pauses would slow every later failover.
A stall was also remembered for over a minute, up to a second of it. Under `bench --faults`, where each restarted process stalls while it is cold, one pause then gave a p50 of a second.
The wait is now at most 550 ms, and is forgotten in ten seconds. On `medium` at 2,000 a second, in three processes, the run's p99 went from 1,355 to 680 ms (one run each).

`scenario silent-machine` gave a p99 of 398 ms over its ten seconds, at the same rate. `scenario lost-site` on `full` at 5,000 a second failed on 16 overloaded cores, before the beat was shortened by place:
p99 was 1.7 s with three sites, 1.9 s with one lost, and 16 s while it caught up, which took 32 s. Nothing was lost or told late. We did not separate the rig's share of that from the product's.

The Java client gave a silent replica 1.2 s. A shorter wait would have sent every call again whenever a server was merely busy. It now asks a second replica who leads, and moves when the group has.

## What went wrong on the way

- A follower kept too few entries to bring up the spare, so a new leader sent it a copy. Followers now keep at least a spare's batch.
- An append leaves before the sync and a greeting after it. So the first append to a restarted follower overtook the greeting that let it answer, and cost 100 ms.
- Tests that held a leader silent for 400 to 700 ms had relied on no election in that time. They now block the votes. A single sync of 700 ms, which a leader used to outlast, now costs it the lead.

## Losing a site

Before [bids](four-trips.md), a lone trade on the deepest route took 0.9 s in the simulator with 20 ms between all replicas, and 2.6 s with 60 ms.
On 216 machines at 5,000 a second (`59c1545`), p99 was 961 ms with three sites, 4,114 ms in the ten seconds after one was cut off, and 1,727 ms after it returned.
The simulator said that a failover takes 400 ms there, so we looked at what it leaves out.

| Suspect | Finding |
|---|---|
| **Connections made only when needed** | A follower had none to any neighbour. The largest bank has 97 children, so its new leader made about 200 handshakes on its loop, at 3 to 4 ms each under the quick compiler on a fast machine. Each host now dials them all beforehand, at random within ten seconds |
| Resting groups notice in turn | Not measured. A client's silent event stream makes its group look within 550 ms, so they should notice together |
| Cold code in the new leader | 110 to 130 ms of loading and linking where a replica had never served a client, and under 40 elsewhere. Left as it is |
| Leaders spread over sites | Two hops in three crossed between sites. `provision` now has ledgers with children lead in one site. Losing that site is then the worst case, and is the one that we measure |
| **Every copy at once, on return** | 655 copies began within two seconds, filled the leaders' hosts, and set off 85 elections. A follower that was cut off now waits a random time of up to 15 s, unless a commit or a client needs it |

| Network, with sites 20 ms apart | Commit | Calm p99, ms | Site lost | Its return |
|---|---|---|---|---|
| 66 ledgers on 27 machines, 700 a second | `17b9855` | 627 to 648 | 1,951 | 1,595 |
| The same trades, with standing connections and leaders placed | `e69ad3cb` | 594 | 1,459 | 1,345 |
| The full network, 5,000 a second | `a467ce77` | 734 to 876 | 2,241 | 3,815 |
| The same, with copies spread, and slower beats | `5e4ef14f` | 859 | 1,731 | 882 |

The slice's hubs have under 30 children, so it understates the handshakes. Its second row also has cheaper commits, and no change was measured alone.
The third row is by the time that trades settled, in spans of ten seconds.

## Groups of five

Seven failovers in turn took longer in groups of five than of three on crowded machines, so we asked whether five need more rounds. In 200 simulated failovers for each case, with
up to 20 ms of mean jitter on every frame, the median for five was 1 to 24 ms longer. Two to four in a hundred split their vote, which never happened with three.
So they need no more rounds. What they did need was ten handshakes for each new leader in the middle of a route, where three needed six.

## Failovers in turn, by distance

From a leader's pause to the next commit, in the simulator (`FailoversInTurnTest`):

| Round trip between replicas | One failover, ms | Seven in turn, with the hops between them |
|---|---|---|
| A few milliseconds | 210 to 330 | 2,000 |
| 20 ms | 380 to 440 | 2,900 |
| 60 ms | 490 to 700 | 4,400 |

The [ladder](../docs/internals/protocol.md#the-ladder) has 3,000 ms for failovers. At 60 ms they also use what it keeps for slow hops and clocks.

## The second failure

With a fault every five seconds, each failover met the patience that the last had left: 330 to 690 ms. A failover's backlog counted as a flood, and a restarted process learnt from its own cold stalls.

| Change | Why | Not chosen |
|---|---|---|
| A host that has been sending all the time, and is silent for 50 ms, has all its busy leaders doubted (`BusyPeers`) | In virtual time a lone busy leader is replaced in under 230 ms, against 300. Ledgers that share a host notice together | Doubting each group 50 ms after its last entry. Most groups of a large network commit less often, so nearly every entry would bring three more frames |
| A flood lengthens the wait at once, but is remembered only if it lasts 2 s | An auction's first long pause must not cause elections, so the wait cannot begin late. It can end early | A fixed wait of 150 ms |
| Stalls are learnt only once they have gone on for 2 s | A cold start's are over by then | |
| A follower that has just restarted stays spare for 15 s, unless the other is 100 ms late | The follower that is counted on has the longer log, and so leads next. A cold one leads slowly | Having the cold one wait 40 ms before its first trial. Where all had just started, that broke `FailoverTest`'s limits |

## Votes that wait for a sync

With syncs of 100 ms, seven failovers in turn once ended a trade 111 ms late (`FailoversInTurnTest.soIsItWithSyncsOfATenthOfASecond`). Five took about 700 ms each, but two went through three and five terms, and took 1.1 and 1.4 s.
A voter gave the winner two round trips, as timed by the trial, which waits for no sync. So its next trial, due after 75 to 225 ms, often began before the votes were on disk, and deposed the winner. The race was old, and a change of timing only exposed it.

Whoever has voted now also waits for two of its own usual syncs, of at most 250 ms each. The same run refunds the deepest fund 4.84 s after the cut-off, against a descent of 5.75. A vote that really is split costs that much more.
We did not widen the descent for such disks: that would refuse their ten-second deadlines, and leave the wasted terms.
