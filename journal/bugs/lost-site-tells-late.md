# Losing a site told a few parties late

## How it showed

[On 246 machines](../three-sites.md#after-those-changes), at 50,000 trades a second, the site that led most hubs was cut off. Fourteen parties at one institution heard their outcomes up to 1.2 s after the deadline. Nothing was half done.
An earlier run told 754 late, on a machine that had too little room for a distant leader's short beats. That cause is mended.

**It is still open: it [happened again](#after-the-three-fixes) after the three fixes below.**

## Cause

Three causes were found and mended. Each needs a new leader that is short of processor time.

1. **It kept its lead.** With one site gone nobody can depose a leader, and it left a full machine only after seconds, and for one that was under 75% busy. [It now leaves](../starved-leaders.md) (`StarvedLeaderTest`).
2. **It could not give up a keeper that was lost with the site.** A late turn began the wait for the keeper again, since the answer might lie unread, and every turn was late. With turns of 400 ms that took 10.4 s, and now takes 3.2 s. On 128 machines the two late ledgers were among the three slowest to uncover.
3. **Its client's stream could not begin.** That takes a fresh read, which waited for one tag to prove the books fresh and for another to show them, all within 4 s. It then failed and began again. It now waits for one. `LostWithItsKeeperTest` shows the last two.

The second and third apply only where the keeper was lost too, as in the run with 142. In the run with 231 both keepers were alive.

## After the three fixes

[The target's run](../where-the-time-goes.md#the-late-parties), at `266c48667`, offered 100,000 a second and cut off a site for two minutes. It told 75 parties at four institutions of their refunds up to 1,019 ms late.

That was a minute into the cut. All four ledgers were led from one machine, which suddenly lost 54 to 83% of its time for ten seconds. Its syncs took up to 0.97 s.
Their leaders stayed for about 7 s, so the first fix did not act in time. Two of them had a follower on a sound machine, so one starved machine is enough. Only two had lost their keepers with the site.

### The starved leader with slow syncs

A tester's script, `limits/starved-leader-stays`, shows such a leader staying for all of 40 s. It had two causes:

- A leader with a slow disk hands over only if a majority have quick ones. With one follower it found nobody, and then never asked whether it was starved. Now it does.
- A loop that waits for its syncs seemed to rest. Slow syncs now count as time lost, in a loop that is also denied its processor.

`BadLeaderTest` shows both. The cost is one election, which needs the starved replica's vote and takes about three of its turns. That replica is then the only follower, and is [still in every commit](../bad-leaders.md#what-is-left).

[The next run on 128 machines](../the-target-again.md#the-late-parties) told 16 late. Its starved leaders left within 3 s, but one machine had won four elections as the site went.

## The search

The first run's outcomes were not kept, so we cannot say whether they were booked late or only heard late.

- The five that were printed seem to have been told in one instant, about 8 s after the cut. So this was a stall, and not a queue.
- That ledger's lead left the lost site in the very moment of the cut. Its custodian elected a new leader 0.4 s later, and its keeper was lost too.
- The machines that led it and its two parents were 16% to 20% idle over those ten seconds. None logged a long turn, a stalled link or an overdue lock.
- Its bank's leader gave up on a connection to its own lost replica at about the time that the stall ended. That may be chance.

Look first at the client's event stream, which had to move to the new leader just then, and at the link from the bank.

On 128 machines at 60,000 a second it [happened again](../steady-leaders.md): 142 parties at two institutions, up to 5 s late. Each had lost its leader and its keeper, and had a new leader within about 0.3 s. Then its client heard no event for 9 to 12 s.
The next such run, with leaders spread evenly, told nobody late. The one after that, at `2754d6d7a`, [told 231 late](../where-the-time-goes.md#at-2754d6d7a), some by over 5 s.
The five that were printed were at two institutions whose new leaders shared one machine. It was full, and lost 30 to 48% of its time to other tenants. Their turns took up to 1.2 s. One gave up its lead after 7 s, and the other's only follower was as starved as it was.

## What did not show it

`LostSiteTest` cuts off every leader and keeper in the simulator, at seven moments of a handover. All its trades settle within 1.6 s, so the stall may lie in what the simulator lacks: sockets, the event stream or the load.
We also drew 447 simulated cuts of a site that held a mix of leaders, followers and keepers, each within 120 ms of a handover, with bookmarks on. Every trade settled within 3.9 s of the cut, and the stall was 8 s.
Reading the stream, the Java client and the connections between peers found no wait of that length.

A stream begins with a fresh read, which those cuts lacked. In 120 more, with reads at both survivors, the slowest read took 1.7 s. So the replicas are not where the stall is.

`bench --cut-site` now silences a site with its keepers, and a run that fails keeps its logs. Two runs on 86 ledgers and four full cores told nobody late. They showed three things:

- **The bank's giving up was chance.** Every leader logs that line 5.5 to 8 s after a cut: up to 5 s without a receipt, and 3 s to close.
- **The return is worse than the cut,** where cores are full. The longest waits were 2.8 and 3.1 s after the cut, and 3.6 and 9.7 s after the return. Hardly a leader changed then. Followers catch up and keepers take bases, and we did not profile which costs more.
- The run on 246 machines had a p99 of 12.2 s at that time, so the late outcomes may be only the tail of a queue. Clients' handshakes made such a queue after each failover, and clients now keep their connections standing. That is a guess until the run is repeated.

`bench --lose-site` kills one replica of every ledger at once. On `full` at 5,000 a second, on one machine, it [told nobody late in two runs](../one-budget-of-work.md#at-full-size). That is a tenth of the rate above, and a killed process is missed sooner than one that is cut off.
