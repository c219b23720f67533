# Matches that a rebuilt ledger has lost

This design is gone: a lost match is now [denied at once](guarding-epochs.md), and ends.

## The problem

Nothing matches in a [quarantine](quarantine.md), so every instruction that is sent again looks unmatched, though its counterparty may be bound to it.
Testers had each side cancel alone ([1](bugs/buyer-cancels-alone-in-quarantine.md), [2](bugs/resent-cancel-ends-matched-trade-alone.md)), and had a refused [amendment](bugs/refused-amendment-acts-after-rebuild.md) and [acceptance](bugs/refused-acceptance-trades-after-rebuild.md) act.

## Options

They were argued, and not measured.

| Option | Verdict |
|---|---|
| Let a lost match be made again during the quarantine | An acceptance comes before its match, and a desk can be quicker than the counterparty |
| Put off every cancel and amendment until `clear-alarms` | Later requests depend on them, so no desk could finish sending again |
| **Keep what the counterparty repeats in the new epoch, and judge by that** | Chosen. Its TAKE or CONFIRM names the very version that matched |

Silence is evidence only once the counterparty has said everything.

| How to know that | Verdict |
|---|---|
| A quiet spell on the channel | A stall looks the same |
| A new note that ends the list | 0.4.0 would never send it |
| **Confirm a ticket that nobody has** | Chosen. Any release denies it, and answers go in the order of their listings |

## Cost

A rebuilt ledger exchanges two more notes with each counterparty. Until one has answered or is revoked, a cancel of a trade with it is only recorded, and an amendment or an acceptance gets `overloaded`.
A counterparty repeats only open matches. If the trade has since expired, its refused amendment looks like one that had been taken, so it [waits for the operator](bugs/refused-amendment-of-expired-trade.md).
