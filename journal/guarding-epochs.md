# Guarding the epochs

[Epochs](epochs.md) say that a request from before a loss can only claim. This page is about the matching rule that they need, and about how we check them.

## A match that the other side denies ends

A ledger that had lost a match used to stay silent about it, in case its desk sent the instruction again. That took `Unanswered`, `LostMatches` and reserved tickets, about 330 lines. No old request can open anything now, so the ledger denies the match at once, and the survivor ends it as cancelled.

| Question | Answer |
|---|---|
| What makes the survivor ask? | The pair's channel starts again after a loss, and each side already repeats its matches then |
| What if the match is in the backup, and answers that reminder before it ends as lost? | It sends the denial itself when it ends. The model fails without that |
| What if the other side had settled, and denies only because it is finished? | The survivor has a lock, whose outcome it waits for |
| What if the other side had expired? | A side with no time left ignores the denial, and expires too. An issuer no longer withdraws a ticket that it had only offered again as a reminder, or a clock that is a little ahead would turn its taker's fail into a cancel |
| And if it had widened its margins, or its clock was far ahead? | Then the survivor has time left, and used to [end as cancelled](bugs/early-expiry-cancels-other-side.md). A denial now says which deadlines have expired |
| Can a desk cancel alone this way? | No. The model demands that a denied side's counterpart is lost, settled, expired or cancelled by both |
| And a survivor on 0.5.0? | It heeds a denial once its desk cancels, as before. No note is new |

We first meant to end a match only on a second denial, in case the first was stale. The model showed no stale one. A denied side also denies when it ends, so even a false denial would leave both ledgers agreeing.

## The simulator

The old guard sent requests again in the runbook's order, and in 40% of seeds left out the refused moves. The new one sends each with its first epoch, at random times and then all together, before and after the claims.

Three demands did more than the check of the answers:

- **A ledger whose epoch ends has answered nothing since it was struck.** It found [books that judged requests before they were proved](bugs/unproved-books-judge-requests.md), though no harm had followed in that seed.
- **A second loss from the same backup.** It was meant for the epoch's number, which held. It found [two](bugs/root-forgets-rebuilt-trade.md) [faults](bugs/second-loss-suspends-the-receiver.md) of the rebuild instead.
- **Held trades must settle once in the end.** Without it, a ledger that ended everything would pass.

One demand was wrong: that only a struck ledger gets a new epoch. A ledger that came back within the hour on its parent's word is rebuilt again if that parent is lost, since both may have forgotten the same settlements.

The first demand has one exception: [a root on old disks serves until a child can show it a seal](root-seal.md#what-is-left). The simulated desks also found [a deadlock in the order of claims](bugs/claims-wait-for-each-other.md).

## The outside check

Its look-ups as they stand had been given 15 s in place of 5. They had queued in the recorder, for connections that fresh reads held while they waited for a parent. They now have connections of their own, and 5 s again.

A wipe beside a rebuild is in the last stage, and not in the main one, since the wiped ledger may need a new epoch, and the main record allows no loss.
