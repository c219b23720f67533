# Bookmarks, and a referee that is away

## The problem

Two faults pulled in opposite directions.

- Machines that went back together with their keeper [lost up to 5 s of confirmed work](bugs/rollback-with-keeper-unnoticed.md), with no alarm. To close that, every answer must wait for somebody outside the operator.
- A ledger that restarted while its referee was away [passed on no claim](bugs/restart-needs-parents.md). One whose keeper had returned confirmed no write. To close those, it must wait for less.

Privacy adds a third demand. A parent must not see when its child does local work, so whatever goes there must go on a fixed beat.

## The rule

**A neighbour may hear whatever the keeper holds. A client may hear only what a parent's bookmark reaches.**

A child [now waits too](outcomes-wait.md), for what the ledger has decided by itself.

A neighbour remembers what it was sent, and the link's positions later show a loss. A client shows nothing, so a parent remembers for it.
A bookmark is the log's position, sealed with the ledger's key. It also bears the number of funds, which a restore needs.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Halt whenever a start finds its run broken | Every power cut would need an operator |
| Have the keeper notice that its files are copies | A snapshot of a volume keeps every inode and time |
| Wait for a logged tag, as an uncovered ledger does | Each write waits up to 200 ms. An idle network of 667 ledgers would log 10,000 entries a second |
| Send a mark only after a write | The parent sees each local write |
| Have the parent log all its children's marks on each beat | It survives the parent's crash at the same instant. But no hub is ever idle, and each answer waits for a second commit |
| **A sealed mark every 50 ms, held in each replica's memory, and logged when the child falls silent** | Chosen. A child that runs replaces a lost one within a beat |

The bookmark goes to the parent that is not the referee, where there is one, and to the referee while that one is silent. So an uncovered institution also has two witnesses.

## With the referee away

| Case | What it may do | Why that is safe |
|---|---|---|
| It restarts whole, no disk shows a loss, and the keeper takes a run | Pass on claims and outcomes, and run timers | The run holds all that leaves. No client, new work or child's proof is taken, and the referee's answer still halts old books |
| It was uncovered, its keeper returns, and it has a second parent | Cover itself, and serve clients | Uncovered disks can start without the keeper, but not without that parent, which then logs each bookmark before it answers |
| The same, with one parent | Nothing new for clients | See below |

With one parent, a write would be known to the disks and the keeper, and a start would ask the disks and the referee. Once the disks go back, the two share no witness. The model finds this (`WITHOUT=NO_GRANT_WAITS`).
Every start could ask the keeper instead. But a ledger that had lost its keeper would then sit on its claims after a power cut, which is worse than refusing clients.

## What went wrong on the way

- The first draft counted a provisional turn as granted, so the start passed for proved and clients were served. `ComebackTest` caught it.
- We meant to send bookmarks at level 2. No ledger announces that level outside its institution, so that it can still go back to 0.4.0. A leader now asks with a frame that 0.4.0 takes for a glance at its tag.
- Restored books were to overwrite the bookmark at once. The right disks, tried later, would then have halted. Only proved books place one, and an accepted loss begins a new **era**, which voids the older ones.
- A position alone can match by chance, since old disks use their terms again. We added the log's time, which [was not enough](bugs/same-term-passes-bookmark.md). A bookmark now names its history by a random number.
- At first only the parent's leader held a bookmark. A tester [lost work](bugs/parents-leader-forgets-bookmark.md) by crashing that one process, [in two ways](bugs/covered-without-referee-loses-moves.md).
- Telling the followers was not enough either. The leader must [wait for them](bugs/cut-off-leader-takes-bookmarks.md), and the next one must [ask them](bugs/parent-failover-forgets-bookmark.md).
- A replica that had restarted counted towards that majority only after 2 s under a leader. A failover in that time waited a full second for the dead leader, and children held their clients for 500 ms. It now asks its leader for the bookmarks, which takes one round trip.
- The first model let every party come and go and the ledger restart for ever, and passed 25 million states. One restart shows all four faults, and the whole search has 2.3 million.

## What no rule can notice

If every party that knew of a write goes back or forgets, all that is left is the same as if it had never been made. That now takes the machines and the keeper, and one of these:

- The parent that held the bookmark goes back too, or most of its replicas fail before it has logged the bookmark, which takes 250 ms and any election. The tags still bound the loss to 5 s if the referee has not gone back.
- No parent had answered for 500 ms when the write was confirmed, or they all run 0.4.0. A covered ledger goes on with its keeper alone, since one parent's outage would otherwise stop every client below it.

In the second case the ledger logs that it is going without. If the whole group then starts from those books, and the keeper has no whole run, it raises `unproved_start`.
It serves all the same, since an ordinary power cut in such a spell looks just alike. Disks from before the spell know nothing of it, and raise nothing.
At first it was raised unless the leader had seen a whole run. Three of sixteen seeds then raised it at an ordinary election, so it now needs a start that has found the run broken or gone.
An alarm at every start with no whole run would cover those too. We did not choose it, since every power cut that takes a keeper would raise it, and it would be cleared unread.

### Which of these a rule could close

Take a run in which a write is confirmed, and every party that has heard anything since then goes back or forgets. Take another in which the write is never sent, and those parties lose power at that earlier moment. Every disk and memory is then the same, so the ledger acts alike in both. If it serves, the first run has lost a write unnoticed. If it halts or warns, it does so after every such power cut, and that tells an operator nothing. So a rule can only add a party, or make one harder to lose, before the write is confirmed.

| Case | Can a rule close it? |
|---|---|
| The parent goes back too | No. Whichever parties a write waits for, they can all go back |
| Most of the parent's replicas fail within 250 ms | Yes, if the parent logs each bookmark before it answers (`experiments/witness/log-each-bookmark.patch`). In the simulator a lone trade then takes 206 ms in place of 195. Every hub would commit 20 entries a second or more, even when idle, which has not been timed at full size |
| No parent answered | Yes, but only by confirming nothing then (`experiments/witness/clients-wait.patch`). While a root is down, the other root and every custodian or bank under it would take no write until an operator vouched. Three cases among the tests of cover and bookmarks then fail. One demands a write from a covered ledger whose referee is away |

So the first case has no fix. The other two are open by choice: each needs the machines and the keeper to go back together during a second fault, and each fix costs something where nothing has gone back.

## What it costs

A write waits for the next beat and a round trip to a parent, so a client that sends one at a time gets 20 answers a second at most. So do a busy ledger's reads and events.
When a ledger's only parent fails, its clients wait up to 500 ms, once. Each ledger sends and gets 20 small frames a second, even when idle. The cost to a large network under load has not been measured.
