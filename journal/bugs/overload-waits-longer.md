# An overload makes trades wait longer than the tests once allowed

## Found by

A [check of the tests](../loosened-checks.md#one-line-sought-legs-and-one-memory-budget) that were changed along with [one line for all parties](../one-line.md).

## How it showed

Their old limits were put back, and four were not met. [A later check](../checks-changed-for-0.6.md#the-smaller-core) added the last two rows. No trade that was taken is lost in any of them.

| Old limit | Now | Cause |
|---|---|---|
| At three times the capacity, under three seconds' work is open | Under eight | A sale waits in line for up to half of its time, where it used to be refused. That is what lets an auction or a stall through with no refusal |
| Such a flood settles at 90% of capacity | By name, over 75%, or over 60% where the cash root is the limit | A trade that has waited settles by READY, and one side of some trades is taken in vain |
| While the roots' link is stalled, 500 bids for absent sellers are all back in 1.5 s | In 5 s | A ledger that has settled nothing has 32 places, not 128. With 128, 600 light institutions could open 77,000 trades in a queue |
| During a queue, a ledger that has settled nothing takes 1,000 purchases due in a minute | About 680, and the next at its first retry | It has no rate to go by, and assumes a low one |
| In a flood the lightest seller settles a larger share than the heaviest | Met since [all ledgers read one lag](../one-lag-for-all.md). Where turns are long, it had been 25% against 28% | It noticed the flood one turn sooner, and refused nearly all of its second second. [A larger window for light ledgers](../backlog-or-overload.md#what-failed) did not change that |
| Ten seconds after a host was flooded, it takes a new sale with 3.25 s left | Mended in `30d361b4` | It had not remembered which trades it put off. It now keeps a bit for each |

## Fix

It is open. By name, [one controller](../one-controller.md) settles 80 to 93% in that flood, and keeps the line short. [By ticket that failed](../last-retries.md#what-failed): it nearly met the first limit, but refused the backlog of a stall. A bid that waits at the cash root for a seller who is in line is untried.

## Test

These are expected to fail: `andKeepsOnlyThreeSecondsOfWorkOpen` and `andSettlesAtCapacity` in `OverloadTest`, and `andThenForOnlyASecondAndAHalf` and `norDoAThousand` in `PacingTest`.
