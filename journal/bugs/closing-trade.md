# Near deadlines were refused just after a fault had ended

## Found by

Seed 2418, and removing the 3 s that the simulator waited before its closing trade.

## How it showed

A funded trade with ten seconds in hand was refused, on an idle network whose faults had all ended. Nothing was locked or lost.
Without the wait about 3 seeds in 100 failed, most with `deadline_too_near` and the rest with `overloaded`. With it, about one in 1,500 did.

## Cause

| Refusal | Why |
|---|---|
| `overloaded` | A PING that waited out an outage came back as a lag of 26 s. A sale with under eight lags left is refused, and a refused sale sends no PING to learn better |
| `overloaded`, for 2 s | A lag is forgotten after 500 ms of the log's time, but an idle log stands still. The replica that screens sales went by those books |
| `deadline_too_near`, for seconds | A ledger [widens its descent](../../docs/internals/protocol.md#a-wider-descent) while clocks differ. The news of their mending waited for a question at each ledger on its way down: 250 ms, or 1 s where the leader was new |

## Fix

- The first sale since a queue began is taken whatever its deadline, and its PING measures the queue again.
- Only the log refuses a deadline for the lag.
- A leader whose descent has changed tells the children that have asked it, and they ask again at once. On the deepest route a widening now ends 0.3 to 0.5 s after the cash root's clocks are mended, where it took 1.5 to 1.7. All but 30 ms of that passes before the first ledger below them knows.

## What is left

For that moment a near deadline is still refused. Take two runs in which the cash root's clocks are 4 s slow, and in one of which they were mended a millisecond ago. The fund has received the same bytes in both.
If it answers at once it answers alike, and in the unmended run it must refuse, or its party could be [told late](skew-makes-late.md).

The news cannot pass a cut link or a ledger that has no leader, so the same moment follows the end of such an outage, however long ago the clocks were mended.

| Other way | Why not |
|---|---|
| Hold the instruction until clocks have been compared again | Writes act in order, so all that follow it would wait too, cancels among them. That would cost half a second for as long as clocks differ, to gain as much once |
| Take it, and let it wait unlocked | While clocks stay wrong it expires in place of a clear refusal. If its own ledger's are slow, it may hear that after its deadline |

## Test

In `PacingTest`, `anOutageThatHasJustEndedIsNoReasonToPutOffAnUrgentSale` and the one after it. In `SkewTest`, `nearDeadlinesAreTakenAgainSoonAfterTheClocksAreMended` and the one after it.
`nearDeadlinesAreTakenAsSoonAsTheClocksAreMended` is expected to fail. The simulator now trades [as soon as the network is at rest](../loosened-checks.md).

## Cost

Under a real queue, a ledger may take one sale that then expires, where it would have refused it. A change of leader or of clocks costs three more frames on each link below.
