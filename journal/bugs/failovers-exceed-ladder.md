# Failovers in turn outlasted the ladder

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

[Seven failovers](../outside-check.md#the-last-run-of-020) in turn took 3.4 s on one-core machines, against the 3 s that the ladder keeps for them. That made nobody late, since the whole descent is 5.75 s. Further apart it does.
These are from the cut-off to the deepest fund's refund, in four simulated runs each:

| Round trip between all machines, ms | A few | 20 | 60 | 80 | 120 | 200 | 400 |
|---|---|---|---|---|---|---|---|
| Seven failovers and their hops, s | 2.0 to 2.3 | 2.9 | 4.4 to 5.0 | 5.5 to 5.7 | 6.8 to 7.2 | 10.4 to 10.8 | 19.2 to 19.9 |

## Cause

A failover costs about 300 ms and six round trips, but the descent was fixed. The manual told operators to raise it, which cannot be done once a ledger has data.

## Fix

Each leader adds its own group's and link's quickest recent round trips to its parents' figure, which comes with the [comparison of clocks](../log-time.md) (`link.DescentGauge`).
If the sum is more than the descent, it logs the excess. Its own parties then stop that much sooner, and nearer deadlines are refused (`trade.Headroom`). Nothing is logged or changes on a route of seven ledgers up to 60 ms apart.

| Option | Why not |
|---|---|
| A wider ladder for all | It would refuse the ten-second deadlines that 0.2.0 takes |
| The cash root picks earlier cut-offs, by what its children report | One lying child would take every trade's last seconds |
| The widening travels with each EXPECT | It would save the 9 s below, but shows a root how far away a party is |
| Widening by the [lag](../../docs/internals/overload.md#lag) | A short stall would then expire trades that it only delays now. The windows keep queues inside the descent |

The root still gives each attempt its full ten seconds, so a ledger that widens at all needs 9 s more besides.

The estimate errs on the safe side, and leaves a margin over the 60 ms that the manual supports. With syncs up to 40 ms slower, 60 ms widens nothing, and nor does 70. At 74 ms the deepest fund widens by 124 ms, where seven failovers took 5.25 s.
So no supported network refuses a ten-second deadline.

Slowness that begins after a lock was made is [another matter](sudden-slowness.md).

## Test

`FailoversInTurnTest.farApartTheNearestDeadlineThatIsTakenIsKept`, and `HeadroomTest`.

## Cost

Where the descent is widened, a deadline must be over 15.75 s away, and the widening more. A purchase may be refused so though its sale was taken.
