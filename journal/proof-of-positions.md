# A payout needs proof

## The problem

A ledger paid a dividend by its positions unless some special case raised a doubt. Testers found five ways past those cases, and each paid the wrong holder for good: [two upgrades](bugs/upgrade-pays-wrong-account.md), [two losses](bugs/clear-alarms-pays-wrong-account.md) and [an absent fund](bugs/excused-fund-loses-its-dividend.md).

## The rule

`Watch` judges each action once, when it is first heard of, and again only if the books go back or change release. The action is sound if the books have booked nothing from after its record time, and no loss is near that time. `Certainty` adds that no witness may be absent. Anything else waits for `confirm`.

## How long a loss counts

Nothing tells a ledger that its desks have entered all their lost moves anew.

| Option | Why it lost |
|---|---|
| While the loss's alarm stands, as in 0.6.0 | An operator clears an alarm for other reasons |
| Until `clear-alarms`, for actions that are announced later | We built this first. Within the hour a tester's desk was slower than its operator, and the wrong account was paid |
| Until one payout has been confirmed | That says nothing of other securities |
| For 31 days, and while the ledger is still drained | We built this second, since it needs no state. It [paid the wrong account](bugs/lost-move-is-forgotten-after-a-month.md) if nobody entered a move anew |
| Until the first payout of each security has been confirmed | A correction mends one payout and not the accounts, so the next would be wrong again |
| **For those 31 days, and then for each security until a payout has been confirmed with no correction** | Chosen. It holds a bond's first coupon years after the loss, even if the bond was bought since |

## Books of 0.6.0

They do not say when they came from 0.5.0, so they may hold an action that was heard late and never doubted. Such an action is trusted if the books show a time of their own from before its record time: a last move, a last settlement, or the end of another action. Otherwise it is held.

Holding every recorded action would have been simpler, but each upgrade between a record time and its payment would then have needed an operator. As it is, that happens only to a busy ledger that has never seen an action end.
