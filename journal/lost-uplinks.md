# A leader that loses its uplink

*Figures were recorded at `873bb3c`.*

## The problem

Only leaders spoke on links. A leader that reached its group but no neighbour kept the lead, so one replica's fault cut off
its whole ledger, against the promise of deadlines while only minorities fail. It showed when the chaos faults were sorted into
minorities and outages: `cut_uplink` had to be called an outage. In `DetourTest`, before the change, no trade settled within a
simulated minute in any of seven such cuts.

## Options

**Hand over the lead** to a follower that reaches the neighbour. This was not built. The evidence comes from the neighbour, so a
cheater that answers only followers could unseat each leader in turn, and a limit on handovers would also delay real ones. A root
has many links, and there may be no one replica that reaches them all. Two ledgers might also each wait for the other to move.

**Send every frame through every follower** while a link is silent. This was not built either: overload looks like silence, and
would be met with up to nine copies of the traffic.

**Probe, then relay along one path.** Chosen; [the manual](../docs/internals/replication.md#detours) has the steps. Raft is untouched, so
there is no churn to rule out, and a neighbour can influence only the path of its own link.

## Details that matter

- The prober tells the other end which path it chose. Otherwise a leader that cannot receive would wait on a neighbour that has
  nothing to send, and so no reason to search.
- On a detour, `Resume` goes only by the detour. An answer by another path would hide that the detour had failed.
- Probes are a frame of their own. Nine copies of a `Resume` would rewind the sender nine times.

## The price

A failover mends all of a ledger's links at once, while each detour is found only when its link is used, after 450 ms. If all seven
links of a descent need one, that adds up to 3.2 s, of the ladder's allowance of 4 s.

## A wrong guess

Adding the fault to the simulator's mix looked like enough. With the search for detours removed, 600 seeds still passed, since
brief cuts fit inside the allowance. Some seeds now keep uplinks cut to the end, and the same removal then failed 10 of the
first 159 seeds to finish. With the search, 4,000 passed.
