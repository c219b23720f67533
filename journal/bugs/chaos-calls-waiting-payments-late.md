# The chaos test fails now and then, on payments that wait for the depository

## Found by

CI, on another machine. `ChaosCommandTest` ended with `told_by_deadline broken`, and its record was not kept.

## How it showed

`chaos --seed 7 --seconds 30 --size tiny` broke that rule, and no other. The depository lost power, and eight parties to payments were told up to 33 s late. 0.6.0 passed the same seed.

The test runs seed 1, whose outages usually fall on the custodian and the bank. But a ledger that is still recovering is passed over, and the depository is next in line for both.
With the test's own process [starved as it was in CI](tests-starved-by-their-nodes.md), seed 1 cut the depository's power at the first try. So we take this for what CI met, though we cannot prove it.

## Cause

Since 0.7.0 [a root's decision waits for the other root's bookmark](../outcomes-wait.md), so payments wait while the depository is down. That cost was accepted, and the promises say so. The checker still held that a payment does not rely on the depository.

## Fix

The product is unchanged, and payments still wait. `WitnessTest` forbids what the checker demanded, so one of the two had to give.

| Option | Verdict |
|---|---|
| A covered root goes on without its witness after 500 ms | A root that goes back with its keeper could again refund what a child has booked. That is worse than lateness |
| Refund payments while the witness is silent | Those that were decided just before the silence would still be late, and no payment would settle |
| Go on without the witness, and have a root whose start is unproved wait for every child | After a power cut, one bank that is down would stop the whole network. Not built |
| **Count the other root among the ledgers that a party below a root relies on** | Chosen. The outside check always has |

That excuses what the checker used to forbid. It is stricter in another way. An excused party used to have no limit at all, and must now be told one descent after the last outage has ended. A run now checks about 650 parties, where it checked 270.

A late party is now printed with the faults near its deadline, and CI repeats such lines, and each failed test's message, in its last table.

**What is left.** The checker does not excuse a ledger whose keeper and referee are both away, nor a fund whose institution reaches neither parent. The first needs a keeper that stalls just before an outage, and the second the `small` network.

## Test

`CheckerTest.anOutageExcusesOnlyThoseWhoRelyOnItAndForOneDescentMore`.
