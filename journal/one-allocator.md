# One phase, and one allocator

**Decision: a party has one stored phase. One allocator gives out funds, and one timed rule says whether a counterparty is ready.** The [manual](../docs/integrate/liquidity.md#who-gets-funds) has the rules.

## The problem

Funds were given out by earmarks, turns, three strengths of lien, passes and lulls, and a stall watch had four limits of its own. Thirty-five bug pages involve them, and fixes bred eight of those.
The model of them, `ContestRules`, had nine allowances that the manual did not state, and still failed on 3 seeds of 7,000. No field said where a party waited, so ending a wait meant clearing five places.
With tight cash a dealer spent 56 µs a side against 12, over half of it looking at up to 128 rivals after every change.

## The design

| Part | Owns |
|---|---|
| `Phase`, `Phases` | What a party waits for. Leaving a phase leaves its queue, and a status is read from the row alone |
| `Allocator`, `Funds`, `Review` | Who has which `Claim`: a place in line, a reservation, or funds kept from lower priorities |
| `Readiness`, `Patience` | The timed rule. Patience runs from the first asking or from the account's doubt, whichever came first |
| `StartGate` | How fast funded parties may start. It never decides who gets funds |

A claim is four words of the party's own row. A line is only an index of those rows, rebuilt on a restore, so a snapshot lists no members and a freeze copies nothing.
The index is a treap whose nodes sum up their sub-trees. "The most urgent one that this balance could pay" is then one descent, where it was a scan.

## Options

| Option | Why not |
|---|---|
| Everybody who is covered asks, and the first answer wins | Reasoned. It was [measured before](liquidity-lockup.md#whom-a-credit-wakes) at 3.7 attempts a trade, and the first of many pauses points to the credit |
| A claim lapses only once it has held somebody back | Reasoned. The route would have to be probed at that moment, and the PING would point to the credit |
| Each absentee has its own 2 s | Reasoned. Nine priorities add up to 18 s. So the time is shared on an account |
| Keep a payer's 20 s | It breaks the promise of 2 s. This is what users lose: a receiver that is over 1.75 s late can cost a payment its funds |
| Where locks keep coming back, fund the first waiter against the balance | Built, to do without a right of way for waiters. Behind one lock that was stuck, a reservation then held the rest of the account for a whole pause |
| Merge the four queues of the gate | Not built. They are congestion control, with their own measured windows. They are now behind one class, and a party is in one at a time |

## What we guessed wrong

- We hoped to do with no lull at all. A payment that needs a whole account, and whose receiver is late, never gets a try among bids unless something stops them. The right of way is what is left of lulls: one holder for a line, and no exceptions by kind of payer.
- An absent payer first never joined a line. Its own futile lock made higher newcomers short, they paused, and nothing hurried them. It now joins if a pause or a turn is what stops it.
- Rivals first hurried a pause only if the unlocked funds could pay them. Among bids they never could.
- A payer that was refunded once on a doubted account counted as absent. In contest 2556 a ready payment of priority 8 had only outrun its receiver, and expired. It now has two tries.
- Waking a party twice, for its funds and for a hurried pause, pulled it out of a stall's queue. Three payments then took turns until the pace ran out (contest 2527).

## The model

`NaiveAllocator` sees only look-ups and balances, after every command, and knows when each counterparty was really there. It has one method for each rule, and the manual's figures.
Six faults that we put in by hand (kept funds ignored, patience of 1 s and of 2.5 s, patience not shared, no hurrying, a large head that blocks its line) each failed 6 to 49 of its first 150 contests.
Long searches then found two more of our own: buyers behind absentees bid one after another (6300), and an absent payer's retry met the end of a pause (5498).
Of 12,000 more, 8604 showed that [the wait could start again](bugs/patience-starts-again.md). In 5737, payers made way for a second to one that its account no longer covered. Both are mended.
In 5737 and 339 a ready instruction of priority 8 is short only because an absentee's lock is out, and a lower one that fits beside that lock is paid. That is rule 1, and we kept it: otherwise each absentee's try would leave the rest of the account idle.

An instruction that waits for its counterparty is not told when its account is emptied, since its WITHDRAW would show which trades share an account. Its look-up used to blame the counterparty. Reads now compare its need with the balance, and say `short`.

To search further: `.ci/module ledger -Dtest=NaiveWaitingTest -Dcontests=20000`, or `-Dtest=BlindLocksTest -Ddins=600`.

## Measured

On bare ledgers, seeds 1 to 10, with the [manual's command](../docs/integrate/liquidity.md#share-of-the-ideal-count). The other seven workloads moved by under 3% in wait and not at all in count.

| Workload | Worst share, 0.3.0 | Now | Worst p99 in ms, 0.3.0 | Now |
|---|---|---|---|---|
| `dealer` | 100.00% | 99.81% | 560 | 636 |
| `resale` | 100.00% | 100.00% | 1,329 | 760 |
| `trickle` | 99.78% | 99.78% | 1,140 | 1,736 |
| `oversold` | 99.82% | 99.92% | 1,038 | 1,065 |
| `thin-market` | 99.06% | 99.21% | p95: 3,114 | 2,916 |

We did not find out why `trickle` waits longer. `timing-leak` gives 0.19, as before. The cost of a side at a tight dealer has not been measured again.

## The pause

The API keeps `pending` and the cause `network` for a paused instruction, and adds `paused_until`. A seventh open status would have broken programs that know six.
Showing the end made a new leak possible: an owner could hold and release, or change a priority, until a draw was short. So the end outlasts both.
A new policy does not touch pauses under way, since that would walk every open instruction in one command.

[Matching by name](matching-by-name.md#funds) added one phase, `UNMATCHED`, which has no claim.

## Absent counterparties, case by case

**Where 2 and 3 conflict, 3 wins,** because a ledger cannot tell a late counterparty from an absent one.

| Case | What happens |
|---|---|
| A counterparty has not answered 1.75 s after it was first asked | It counts as not ready, whatever the reason on its side. A stall on the instruction's own route does not count, nor do the 5 s after it |
| Several absentees hold the same account | They share the 2 s, which start again when an instruction that had to wait is paid. But each is still tried once: a transfer in up to 250 ms and a round trip, and trades in rounds of 250 ms, each four times as large |
| An account has held covered instructions back for 2 s | A newcomer keeps nothing there until its counterparty answers |
| A transfer's receiver, or a trade's paying counterparty, comes later still | It is found at the next retry, within about 4 s |

An instruction [by name](../docs/integrate/matching.md) has no claim on funds until it is matched, so its priority counts from then. A [guess](../docs/internals/protocol.md#matching) may wait in line, and keeps funds only while it is tried, for about 250 ms.

Bids and transfers lock with no sign of their counterparties. If such locks keep coming back and keep a covered instruction out, it gets the **right of way**: a buyer asks first in place of bidding, and a payer of no higher priority waits for up to 1 s. The parent can see that bids have stopped, and so that the account is contested.

A ledger funds at most 1,000 instructions at once and 50,000 a second, so that no command holds its loop. A block counts once for every ten allocations, and an internal trade as its larger side.
