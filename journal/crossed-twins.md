# Crossed twins

**Decision: two instructions with different common ids match if each one's other side has already matched an instruction with no id.**

## The problem

Of three equal trades, two have the ids A and B. If purchase A meets the sale with no id, they must match, as the manual promises. So must sale B and the purchase with no id.
Sale A and purchase B were then left to expire, though both desks had instructed all three trades correctly. We had thought that only refusing every pair with one id could mend that.

## Options

The first three were argued, and not built.

| Option | Why not |
|---|---|
| Refuse pairs with an id on one side only | Desks rely on them |
| Make such pairs wait until their deadline is near | A desk that never gives ids would settle everything at the cut-off |
| Treat sale A as having no id, once purchase A has matched | It could take a purchase C whose sale nobody has instructed |
| **Match sale A and purchase B only with another like them** | Chosen. Both desks have then instructed both A and B, on terms that fit |

Only the taker's ledger chooses, and it has seen both earlier matches. So there is no new note, and the seller may run 0.4.0.

## What we got wrong

Testers found two faults in the first version. [A cancelled match still counted](bugs/cancelled-cross-matches-different-ids.md), and [a rebuilt buyer lost such a trade](bugs/crossed-trade-is-lost-in-rebuild.md). In 0.5.0, [one crossing let a whole batch of fills match](bugs/one-crossing-matches-many-ids.md).

## Cost and limits

Each match with one id is remembered for 360 bytes, in at most a thirty-second of the memory limit, and 20,000 at most. Twins are still left over if more of those come between their sides, or if the buyer loses its books between them.
