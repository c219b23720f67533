# The constants of 0.6.0

The manual says how overload, commits and leadership work. This page has the figures that 0.6.0 shipped with.

## Lag

Slow disks add lag that no smaller window would shorten, so each leader logs how long its syncs take. If that time jumps by 50 ms or more, six syncs are left out of the lag, up to 1.5 s (`link.SlowSyncs`).
Syncs that lengthen by degrees count as a queue.

## The line and the window

Each route has one line and one window (`admission.Pacer`). A side needs a place in the window before its first EXPECT, lock or note. If there is none, it waits in the line. With no queue on the route, a new side starts at once and is only counted.

| | |
|---|---|
| The line's order | A turn is due halfway to the side's expiry, and the soonest goes first. A seller is 1.25 s sooner, so that it is there for its buyer's bid |
| The window applies | From a lag of 375 ms, until nobody waits and the lag has been under 250 ms for 2 s. After an overload it stays for some seconds more |
| Its size | At least what has lately settled in 1.5 s, and 32 more. A long line adds up to half a second's worth. While the window is full and the lag is under 250 ms, it grows by up to 2.7 times in each 250 ms. Where commits are slow, [slack](#a-backlog-or-an-overload) raises that lag to 650 ms at most |
| A place is kept | Until the side ends, or has taken eight lags and so is waiting for its counterparty |
| A last call | With 3.3 s left, or the time of 16 commits, a side starts anyway, unless the lag is over 1.5 s |
| A stalled parent | Stops the line until its link moves again. First notes that are in that line wait too |

While only they wait, the window aims at 63 ms of lag more than the route had without them, which keeps other trades quick. It always starts enough of them to finish in time.

**Notes go by deadline too.** An offer passes answers that are due a minute later or more. Notes with over ten minutes in hand fill a pair's channel for only one round trip, so a file for another day holds up no trade of today.
During a queue, a [guess](../docs/internals/protocol.md#matching) turns to notes only once half of its time has gone. It goes on if its counterparty comes before its EXPECT has been withdrawn.

## A backlog or an overload

When a site is lost, commits slow down, and the lag is that of an overload although the network can still carry the load. Refusing or holding back would not shorten that lag.
So a route earns **slack** in a few seconds of settling with no line (`admission.Slack`). With all of it, the rule below leaves out 400 ms more of the lag and 2.5 s more of the wait.

A route loses its slack while sides wait, in either of two cases.

- More come than 1.25 times the best rate at which it has lately settled. At twice that rate the slack is gone in about two seconds. What its own stall kept back does not count.
- The wait reaches 40% of the sides' time, or sides are being refused even with the slack.

A ledger that has just started has none. After an overload, slack comes back eight times more slowly until the lag is under 200 ms.

## The rule for a refusal

`admission.RefusalRule` takes the evidence and gives one verdict. A side needs the longer of two times.

| Side | The delay, which its rank stretches up to four times | The least that is safe |
|---|---|---|
| It takes a ticket, or pays | About its wait | 1.67 times its wait |
| It issues a ticket | About its wait | Twice its wait, or eight lags up to 5 s |
| By name, with a common id | 18 usual lags, and 1.3 times its wait | Twice its wait, or 24 lags up to 7.5 s |
| By name, with no id | 32 usual lags, and 2.7 times its wait | Four times its wait, or 48 usual lags |

The **wait** is the time until the side would be done, at the rate at which others have settled. The **usual lag** is a mean of the last few seconds, so that a stall hardly moves it. It counts only while the lag lasts. The delay leaves out the first 100 ms of that lag and the first 1.25 s of the wait.
A side with no id also needs five times the wait for its pair's channel, which carries about 1,000 bodies in a round trip, or 255 through a ledger on 0.5.0.

## A host's budget

A host sends no heartbeat while it applies entries. So its leaders together may have only so much work proposed and not yet confirmed (`write.WorkBudget`). That is what the host gets through in the time that confirming takes, from 100 to 300 ms. It grows up to 600 ms while work waits and the host is idle for a quarter of its time. A follower that has a host to itself measures this too, so it takes over at full speed.

- Neighbours' messages carry the claims, and go first. They may use the whole budget, and each leader has at least an equal part.
- Clients' batches get a quarter, and nothing while messages wait for room. Half of that goes to the smallest batches, and half to the longest backlog. A ledger may always have 32 requests under way.
- A side by name is refused if it would wait 0.9 to 1.8 s for its host, according to its rank. For 20 s, the replica then demands more time of the sides that it has put off, but not of new ones.
- While the budget is stretched, followers [wait longer](../docs/internals/replication.md#failover) for their leader.

## Beats

`write.Pace` and `write.Tempo`.

A commit costs packets, syncs and wake-ups however little it holds, so a busy leader commits on a [**beat**](pacing-commits.md#the-beats-of-040). That holds work for up to 5 ms at a root, 16 ms at a custodian or a bank, and 65 ms at an institution. A quiet ledger commits at once.

Ledgers that share a loop keep to one beat, of 40 ms for institutions and 10 ms for the others. A loop with eight or more ledgers that are not funds is **packed**, as `bench` makes them, and its beat [follows the machine's load](tempo.md). It is 12 ms for institutions and 3 ms for the others while the processors are under 55% busy, and grows to 80 and 20 ms at 91%. Within those bounds it is never less than half of what a commit takes. A loop on a full machine also reads its input only every 1 or 2 ms. A neighbour that times a packed loop can tell the load of all its ledgers together, so give a firm's ledgers a loop of their own.

Until its beat, a busy leader with a host to itself **naps**. It wakes for its followers and its keeper, and an institution also for a parent that owes it an answer. Other input waits unread, and is then taken at one waking.

## The carrier

`consensus.Carriers`.

A root's, a bank's or a custodian's leader that takes over 32,768 messages a second, and has its host to itself, sends each entry only to the follower that it counts on. That follower, the **carrier**, passes it on to the spare and the keeper.
The leader still decides what each gets, and they answer it directly. If the carrier is 30 ms late, or the keeper is silent for 50 ms or the spare for 250, the leader sends what is unanswered again by itself. It allows 150 ms more for the carrier and the spare while its own machine is crowded or starved.

## When a leader moves

`consensus.Successors`.

Where [`leaders`](../docs/reference/settings.md) are listed, these rules apply too. A ledger is **working** while it logs more than about five entries a second. An institution counts its parents' messages instead, so that its local work does not show. Each leader draws its own wait, so that few move at once.

| The leader | At rest | Working |
|---|---|---|
| Leaves a starved loop, for one that gets 1.5 to 2.5 times as large a share | Once it has lost 0.6 to 1.2 s. While a listed replica answers, it goes to an unlisted one only after twice that, and only if it gets under 30% | The same |
| Leaves a full machine, for one under 75% busy | Above 93%, after 2 to 8 s | The same, or above 85% for 10 to 40 s, for one with 15 points more room. A ledger with children waits three times as long, and goes only to a listed replica |
| Leaves a virtual machine that other tenants rob | When 20% of its time is stolen | When 30% has been, for 6 to 24 s |
| Yields to an earlier replica in the list that has kept up for 15 to 60 s | Unless that is above 85% | Only if that is under 75%, and has 15 points more room. An unlisted leader needs no such gain. It waits only 3 to 12 s for one under 60% |

A loop is **starved** while it wants a processor for 80% of the time, and gets at most 60% of that. Each loop measures this for itself, twice a second. A leader does not otherwise move to a loop that gets under 30% and less than its own.

For a working ledger, a follower counts as busy as it has lately been at worst. A ledger with children whose election an unlisted replica has won yields within seconds.
A ledger without children, whose other listed replica is gone, passes an election that it has won straight to the unlisted one if its machine is over 50% busy and that has 10 points more room.

## When a replica that has been away fetches its copy

After an outage of 20 s it starts at a random moment, so that a returning site does not stall every leader at once. That is within 9 s for a ledger with children, and 17 s for any other. While the leader's machine is over 85% busy, it is put off for up to 30 s and 90 s.
It starts at once if commits have no majority without it. A replica that was not restarted fetches in rounds that take its leader about 15 ms, and rests after any that take longer.
