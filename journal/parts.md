# Parts

**Question.** A seller with nine tenths of the shares delivered nothing. How can a short trade settle some of its value, with no new rule at any hub or root, and at no cost to the plain trade?

**Decision.** A matched trade that stays short goes on as up to 16 ordinary trades, one at a time, in the same row. [The manual](../docs/integrate/parts.md) has the behaviour and the figures. Netting is designed [below](#rounds-not-built), and not built.

## Options

A study of a made-up market compared them: 19,000 uneven trades, six orders in ten through dealers with no stock, cash a little over net needs, some short sellers and absent buyers. These are its figures, from a model, over 20 seeds.

| Mechanism | Value settled, % |
|---|---|
| Gross, with retries | 57 |
| Bilateral offsetting | 59 |
| Desks pool their cash | 71 |
| 16 parts, only for lack of shares | 74 |
| Linking trades at one party | 77 |
| Rounds of multilateral netting | 89 |
| **16 parts, for lack of shares or cash** | **96** |

Most of the gain is on the cash side, so buyers split too. Parts sized to the balance would settle more, but would publish that balance exactly.

## The rules

A side that offers parts sends the sealed note `SPLIT`, with its least part. One that has both sent and received it goes on in parts.

| Rule | Without it | Planted |
|---|---|---|
| 1. A part starts only when the whole, or the last part, has no record left | Both can settle | `part-beside-the-whole` |
| 2. Nothing goes back to the whole, even after a loss | A part is paid twice, or never claimed | `whole-after-a-part` |
| 3. Cash is rounded on the running total | The parts do not add up | `round-each-part` |
| 4. A trade ends only after its live part's outcome | The sides report different quantities | `end-under-a-part` |
| 5. After a loss it seeks every part | The same | `seek-one-part` |

`model/parts.pml` finds a fault without each. With all five it finds none, in 187,905 states where both sides may go back, and 3,563 with a cheat. A sixth rule, that the first `SPLIT` binds, could be made to fail only by contrivance and was dropped.

## One row

The row's hash and legs become those of the live part, and a `Division` in its side record keeps the whole. So the allocator, the attempts and the hubs see an ordinary trade. A plain trade tests one flag.

## A part's secret

The design derived it from the pair's key, and added a `SEEK` that returns several legs, which every hop had to speak. We did neither.

- **The pair's key** changes when a card is rotated, and a claim after a loss may have no card at all.
- **One stem for all parts** would let a hop that saw one secret foresee the next.
- **What we built.** Each side derives a key for parts from its instruction's own secret, and sends it in `SPLIT`. A part's secret bears a mark of each side that depends on its number, and 130 bits that no hop knows. A claim can work out the mark of each part from the old request alone. It seeks them one after another with the `SEEK` that 0.5.0 has. So only the two parties need level 3.

A trade never resumes after a loss, since [nothing that was open does](epochs.md). That leaves rule 5 only to find what had settled.

## What went wrong

- **Replicas diverged** in 2 of 62 seeds. An offer read a row's blockers before they were brought up to date, and a restored replica has fresher ones. It now looks after that.
- **A part whose other leg a root had lost** stayed half found in 4 of 100 seeds. A root learns a lost amount only from those who seek it by hash, and parts were sought by mark. Now the leg that is found gives the size of the other. Cash gives a first part's size only to the seller, and only if one size fits. Otherwise an operator states it, and the root ignores the quantity that was sought. An estimate would have been booked on a plain `decide --as settled`.
- The simulated operator once ruled on a lost amount when only the buyer had claimed, and so booked the buyer's figure. We first narrowed the seeds, which was the wrong end. [The ledger now refuses that ruling](bugs/ruling-books-buyers-amount.md).
- We assumed that the last answer of a match wakes the issuer. It does not, so a row that awaits it keeps the timer for its offer.
- 0.5.0 took `NPAR` and kept nothing of it. So instructions that are open at the upgrade stay whole.

## The thin-cash day

The study's day offers 950 trades a second for 20 s. Four cores could not carry that, and settled 85.6% of its value with a median wait of 24 s. A later cut-off gave only 87.8%. No trade that was left had both the shares and the cash for its next part, so that was gridlock and no lost wake-up. The study's model also falls, from 99% to about 93%, when a settlement takes 0.3 to 3 s. The workload now spreads the same number of trades over 100 s. That run settled 98.2%, where the model gives 97.8%.

`dealer` is decided by latency, and we had no cores to run it calmly. Two starved pairs of runs settled 32% and 39% of its value gross, and 20% and 31% with parts. In the second pair the median waits were 1.1 and 1.4 s. In virtual time the two are level: 73.0% each at 3 ms a hop, 37.5% and 37.1% at 40 ms, and 16.4% and 16.5% at 120 ms.

## Statements

The ISO statements first looked up each movement's instruction to say what remained. But an outcome is kept for a day and a posting for 400, so last month's statement would have lost those figures. Now a part's posting holds them, behind a spare bit of the byte that gives its instruction's depth. That is about 12 bytes for a part, and none for a plain trade.

A CSV statement is streamed, so its titles are written before any row is known. Reading it twice would double its cost, and adding the columns for everybody would change every firm's files. So they are added once the operator has ever allowed parts. A flag for "some trade has split" would have shown one desk that another was short.

## Rounds, not built

Parts cannot clear a ring with no cash. Rounds can, in about 5,000 lines, and they leak more. The study's search found no fault in 72 million states with the rules below, and one without each. Nothing ran on ledgers.

About once a minute the cash root calls a round, which is one attempt with one cut-off. A matched trade that has waited that long may join if both sides agree. The round goes in passes:

1. The call goes down both trees. Each institution sends up its legs singly, in order of hash, so nothing groups them by account.
2. It drops debits until each account is covered if all the rest settle, locks each account's net debit, and says that it stands by what is left.
3. Each parent works out that child's net debit for itself and locks it. It puts out a child that is uncovered or late, or that repeats another's leg.
4. Each root pairs legs. If any is unpaired, its trade is refunded and another pass begins, up to 32.
5. The cash root settles the first pass in which nothing is unpaired, in one entry. Every ledger books the whole of it in one entry, credits first.

It is safe because of these rules:

- No lock is unfunded, which is what [earlier designs](gridlock.md) lacked.
- The depository's pairs must be exactly the cash root's. A party puts one tag on both its legs, so that nobody can take its place in one tree.
- A party that stands is bound until its parent speaks, and a hub never puts out a child that has stood. The depository follows the cash root.
- In a rebuild, a witness of any member settles the whole round. A depository that has lost its books denies nothing, and with both roots lost an operator decides.

Ancestors would see the legs of stuck trades. A parent could also withhold a credit, see which debit is dropped, and so learn that the two share an account. That suits house accounts and not clients' funds. With parts in place, the model has rounds add 1 point of value on a dated day and 12 on a day of ten-minute deadlines.

Locks backed by named incoming locks were rejected, since the names tell every ancestor which legs share an account.
