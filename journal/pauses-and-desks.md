# Which desks make a trade pause

**Decision: when the whole ledger was short, a trade pauses only while a valid credential sees one of its accounts and not the whole ledger. An operator can trust a sub-tree's desks with the policy `outsiders`.**

## The problem

One read-only token for a desk raised a dealer's median wait on an onward sale from 0.3 s to 46 s in a busy security, and to 30 minutes in a quiet one. It did so for every account of the ledger, for good, and nothing warned of it.

## Who learns what

If the ledger as a whole was short until the latest credit, its parent knew which credit the trade needed. A pause hides nothing from it, so whether there is one does not bear on what [the timing attack](timing-leak.md) measures. No rule here touches the other case, in which the ledger had enough.

But the choice between the two cases is itself news to whoever does not know the ledger's total. A desk holds 100, sells 500, and is credited 400. If the sale goes at once, the ledger had less than 500, so all other desks together hold less than 400. If it pauses, they hold at least that. Twenty such sales find their holding among a million.

| Rule, when the whole ledger was short | The parent learns | A desk learns | Verdict |
|---|---|---|---|
| Pause if the ledger has ever had a desk | Nothing new | Nothing | As it was |
| Pause if some credential sees the trade and not the credit that funded it | Nothing new | **What the others hold** | This was proposed. A desk that sees the paying account sees its credit too, so it would hardly ever pause |
| Skip the pause if the desk's own sub-tree was short | **That sub-tree's balance** | Nothing | No |
| **Pause if a valid credential sees any account of the trade** | Nothing new | Nothing from a trade that it can see while it is valid | The default |

No rule serves a desk that sees the trade: either the pause depends on the ledger's total, and the desk learns of that, or it does not, and the trade pauses. So the second rule is a policy, `outsiders`, which an operator sets for a desk that may know. It keeps the full pause against everybody outside, which `minute` and `off` do not.

Both legs' accounts count, since a desk that only receives sees when the trade settles. An internal trade pauses while there is any desk, because its other side may be one.

A credential that is issued later can look up earlier trades, which did not pause for it. That was already so for a ledger's first desk.

## Figures

`scenario timing-leak --seed 1` passes with a best advantage of 0.19, as it did before. A new attack gives each of the 200 desks a credential and sets `outsiders`. The parent's advantage is 0.12 in securities and 0.14 in cash, which is what it has with no desk at all. The desk's attack is argued, and `PauseTest` shows both of its outcomes.

The check is made only when a short trade is funded, so a plain trade pays nothing for it.

## The warning

`credential issue` asks the ledger first, and prints what will pause and the command that ends it. It does not refuse or ask, since scripts that issue credentials must go on working, and a revocation now undoes the effect.
