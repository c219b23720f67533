# Liens and passes

[One allocator](one-allocator.md) has replaced all of this.

## The problem

Two promises pull apart. A higher priority keeps its funds while its counterparty is late, and an absent counterparty costs nobody else a deadline. A ledger cannot tell late from absent.
Each earlier fix bounded one lien, and each broke another case: [liens added up](bugs/liens-add-up.md), [many payments starved a trade](bugs/absent-payments-starve-a-trade.md),
and [a lien given up for one went to another](bugs/urgent-rival-hands-funds-to-another.md).

So the [rule](../docs/integrate/liquidity.md#who-gets-funds) became a model, `ContestRules`, which knows only who was ready when and who settled when. `Contest` draws up to 44 trades, payments and blocks on two thin accounts,
with dates, pauses, stalls and hops of 2 to 20 ms. The code of `582e91e5` broke the rule on 214 seeds of 2,000.

## Options

| Option | Why not |
|---|---|
| Shorten each lien after the first | Not built. The second priority would lose to a distant site or a failover, as the first once did |
| Let an urgent waiter pass every lien | Not built. It would pass a present priority 8 that stood behind an absent 9 |
| Demote absentees to the end of the line | Not built. Each needs its rank back at the next credit, and a place in line means a new pause |
| Bound the wait of the one held back | Chosen. It cannot add up, and the lien still binds everybody else |

A lien has one of three strengths. A firm one binds all. One whose holder has waited and only just asked lets others ask. A soft one also yields to a pass.

## What the model found in the new code

| Mistake | Mend |
|---|---|
| A grace period for the whole line did not bind one that already had a pass | The middle strength |
| Overlapping retries of small payers never left enough unlocked for a large waiter | They skip retries while one is overdue |
| Their refunds earned the waiter a turn, in which nobody gave it a pass | No turn for one that only liens hold back |
| A block that got its pass on one account passed an untried higher priority on another | A pass is checked in each line |
| A payer that had outrun its receiver once counted as absent | It takes ten refunds |
| [A paused block was not hurried from its other accounts](bugs/block-pause-ignores-other-accounts.md) | An old bug |

The model was wrong too. It now allows that a small instruction takes what a larger, higher one could not use beside those ahead of it, that a block waits on each account in turn,
and that ten or more ahead take 100 ms each to try.

## Lulls

Three bugs had one cause: [a tiny lien](bugs/tiny-lien-takes-large-trades-turn.md), [a payer with no retry](bugs/priority-payer-never-retries.md) and [a short earmark](bugs/earmark-lapses-under-retries.md).
Liens and passes say whose the funds are, but nothing made other locks end. A [lull](../docs/integrate/liquidity.md#who-gets-funds) does only that.

The contests had at most 44 entrants, so they seldom showed it. `Din` draws an endless stream of tiny bids or payments around one instruction that needs the whole account. Without lulls, 28 of its first 40 seeds expired.
A grid of 288 such cases guided the steps:

| Step | Expired |
|---|---|
| Lulls for a pass that is due, a skipped retry and a trade that asks with a pass | 21 |
| Also at a refund, for a covered waiter that no lien holds back, a turn, or a pause about to end | 13 |
| A payer that seems absent waits even in its last second | 0, but a contest lost its rank |
| A higher payer that may be matched never waits | 9, all [behind higher payments](bugs/higher-payments-starve-a-lower-one.md) |

A check of it found three mistakes: [a buyer that lost its priority with its bid](bugs/finished-lull-costs-a-buyer-its-priority.md), [a block that waited for lulls in turn](bugs/futile-lulls-hold-a-block.md),
and [internal payments that ignored them](bugs/internal-payments-ignore-lulls.md). `Din` has one account and no bystander that must settle, so it could show none of them.

**Cost.** On a contested account, payers can wait up to 1 s in every 2, and purchases take the longer way without a bid, which the parent can see. Snapshots of version 3 hold the lulls of the last 5 s.
Refused payers still skip retries for an overdue waiter, as before. We did not try whether lulls make that needless.

## Searching

With lulls, the streams of seeds 1 to 700 all settle. Of 7,000 fresh contests three fail. In seeds 21107, 41544 and 42192 a payment with no receiver, and under 4 s left, [makes way just before](bugs/payer-gives-way-early.md) the 20 s that the model demands.

To search further: `mvn test -pl ledger -am -Dtest=NaiveWaitingTest -Dsurefire.failIfNoSpecifiedTests=false -Dcontests=20000`, or `-Dtest=BlindLocksTest -Ddins=600`.
