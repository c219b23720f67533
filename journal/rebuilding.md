# Rebuilding a ledger from its neighbours

**State: modelled, and not built.** `model/rebuild.pml` follows one bid over five ledgers, any of which may go back to any earlier state.

## The problem

A ledger whose keeper was behind, or that has only last night's backup, has forgotten things that its neighbours have seen. It refuses to serve, for good, and all in its omnibus is stranded.

The first design was only argued. Each neighbour states its view of the one link that they share. A hub takes its parent's word for what settled, and its children's for whose each record is.
The cash root C settles what a neighbour has seen settle under C's own seal, takes any refund that one has seen as final, and refunds the rest once all have answered.

## What that design lacked

The first five were found while writing the model, and the last two by the search. Each is now a rule whose removal gives a half-done trade.

| Hole | Rule |
|---|---|
| A gone bank may be the only one that saw a settlement. M refunds on the watermark, which is one time for all trades. So C must either stop every trade, or let M refund one that may have settled | `HOLD_AT_M`. Before its next watermark, C names each lock of M's that is in doubt. M keeps those until C sends their outcome. This is a new message |
| A bank can invent a refund as easily as a settlement | `NO_CHILDS_REFUND`. C refunds when M has no open lock for the attempt, or when M and both cash branches all deny a settlement |
| A MAC proves that a trade settled, but not who paid. A paying bank that says "I had no such lock" leaves C with nobody to debit | `C_SEALS_BOTH`, `M_SEALS_BOTH`. A seal is ciphertext that holds the asset, the amount and both children's numbers. C keeps M's with MATCHED |
| A hub and its client that are lost together both forget whose lock it was, though the parent knows that it settled | `HUB_SEALS_CHILD`. A hub's LOCK and EXPECT carry the child's number, encrypted, which the parent gives back. An institution sends noise there, since a fund's number would show a split |
| A neighbour that was wiped too says "not seen" of a settlement that its client was told of | `LOSS_IS_TOLD`. Until it has its own parent's word, a wiped ledger answers for its children, and a wiped party says that it cannot know |
| M refuses a lock and the seller is told. Both forget, the seller sends the lock again, and it settles | `NO_OLD_LOCKS`. A rebuilt ledger refuses every lock whose cut-off could have been chosen before it resumed. The trade is tried again under a new one |
| M is rebuilt from C, and C is wiped before M has applied the DECIDED that it lacked. M then denies a settlement that its child has booked | `WORD_IS_WHOLE`. A ledger counts as rebuilt only once it has booked all outcomes up to the position that its parent stated |

## Choices

- **A seal goes one hop.** Passing it down every branch would cost its bytes on about 16 messages a trade in place of 3. It would decide only one more case: a root and its child are both wiped, and the only witness is further down. That attempt is held.
- **A child can always make C hold an attempt of its own,** by saying that it has forgotten. It could do the same by staying away. It cannot change an outcome.

## Searched

| Wiped | Result | States |
|---|---|---|
| C | Whole, and never held | 12,071 |
| All four others, in any order | Whole, and never held | 3.7 million |
| C and the buyer | Whole, and never held | 135,421 |
| Both roots and a party; C, the bank and the buyer | Whole or held | 1.0 to 1.6 million |
| Both roots, with a cheating seller or bank | Whole or held, outside the cheat's branch | 0.2 million |
| The bank and M, with a cheating buyer | Whole outside the cheat's branch | 19,762 |
| All five | **Not finished:** no fault when it ran out of its 2 GB | 13.3 million |

Not modelled: attempts that begin with READY, transfers, internal trades, EXPECTs and tags, a ledger that is wiped twice, amounts, suspense, and an instruction that is sent again.
With READY there is no MATCHED, so M's seal must travel with the LOCKED that it sends the buyer's custodian. Model that before building it.
