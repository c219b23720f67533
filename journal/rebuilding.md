# Rebuilding a ledger from its neighbours

`model/rebuild.pml` follows one attempt over five ledgers, any of which may go back to any earlier state. The code is in `ledger.rebuild`, `ledger.suspense` and `ledger.seal`.

## The problem

A ledger whose keeper was behind, or that has only last night's backup, has forgotten things that its neighbours have seen. It used to refuse to serve, for good, and all in its omnibus was stranded.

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

## What was built

**Nothing in flight is resumed.** Each neighbour *cuts* its link: both outboxes are dropped, and the positions jump to a figure taken from the clock, so lost machines and late frames count for nothing. A parent then waits until the asker's last record has ended, and states only its postings.
A child states its postings and its open records. The rebuilt ledger drops every record of its own, books the postings, and ends each child's record with an ordinary SETTLED, REFUNDED or GONE. Parties then retry as after any failed attempt.
Adopting open records would have saved up to ten seconds, and needed a rule for every state of every message. With the cut, no lock is ever sent twice, so `NO_OLD_LOCKS` is needed only where a venue has forgotten its used attempts.

| Mark | On | Bytes | Kept by | Tells |
|---|---|---|---|---|
| Via | Every LOCK, and a hub's EXPECT | 4 | The parent | Whose it is. A hub needs no child's word |
| Seal | LOCKED and SETTLED, from a root or an institution | 8 | The child | That it is real, and who is on the other side |
| Memo | MATCHED and DECIDED | 24 | The other root | The leg and both children. A root needs no child's word for a trade |

A root's log holds only what it receives, so it grows by 32 bytes a trade. The cash root makes four calls of AES a trade, and the depository four. Neither cost has been timed.

| Option | Why not |
|---|---|
| One seal for a run of a link | It proves what a child was sent, but not who paid. A payer could cut its story short |
| A memo of 8 bytes, with the leg taken from the children | A root that is lost with one child could not book a trade between two of that child's clients |
| A 32-byte seal, as first agreed | The child has the fields already, so a seal need only vouch for them. `a + b * code` hides the other side in the tag itself |
| A via on an institution's EXPECT | Its retries would show whether the holder had changed. A fund that is lost with it must [seek its legs](#seeking-a-leg). A LOCK's was [added later](bugs/first-claim-takes-legs.md#fix) |
| The cash root settles on the claim alone after READY, and the seal on LOCKED covers the race | It was built, and [left a trade half done](bugs/forgotten-lock.md) when the buyer's branch was lost too |
| A suspense account that goes below zero | It breaks a promise that audits check. A debit waits off the books, and reads of that asset fail |
| A key derived from the ledger's | Replicas with a wrong key file would diverge. The first leader draws one, and logs it |

## Seeking a leg

A ledger and its child that are lost together both forget whose a leg is. The parent's testimony says in one bit whether anything is unplaced, there or above. Only then does the child send `SEEK` for each leg of each instruction.
Whoever has the leg in suspense hands it down, and otherwise the answer is `UNSEEN`. The deciding ledger holds that back while the attempt is held, or while a ledger that may have seen it is missing.
That last wait is only for instructions from before `clear-alarms`, so that a gone child keeps no new one from expiring. A later one seeks when it starts or would end, which shows its parents no hash early.

| Option | Why not |
|---|---|
| The operator hands each leg down | Built first, and still there. It needs the client's hashes, and a deadline can pass first |
| The parent lists what it could not place | A fund would learn how much its institution trades |
| No instruction ends until the parent's suspense is empty | A fund would wait for its institution's desks, for hours |
| An institution always passes its funds' word up | Its custodian would learn which trades were a fund's whenever the two were lost. It is needed only if the root was lost too |
| A hub waits for every child if its root is lost | One gone client would freeze it for good |

An instruction by name that has lost its match seeks two hashes: its guess, and its offer, whose [mark](bugs/copy-buys-twice.md) is in the secret.

Searches are tested in the simulator, and are not in the model. A child that knows another's hash can claim its unplaced leg, as it could by its testimony.

## What the simulator found

All of these passed the model, which has no own accounts, no second hub and no operator.

| Wrong guess | Now |
|---|---|
| A child that serves has current books | One that has just come from its keeper, with no grant, is behind too |
| A rebuilt hub's children can be heard after its parent | It passes their word up first, or a root that was lost with it refunds what they have booked |
| A posting with no seal is a lie | A rebuilt child has lost its seals. If the payer owns up it settles, and otherwise it is held |
| The old books cannot have ended an attempt that a grandchild has open | They can, so the attempts that they had used are kept until every child has answered |
| An audit can walk both journals in the link's order | Not after a rebuild. It pairs what is out of order |
| A child can echo a debit by sending its `RESTATED` back | A late word goes up as the same message. A root took one for an echo and never booked that payment, so `ECHO` is a type of its own |
| All that a lost depository calls undecided must be held | Not what the cash root's old books have ended. Its operator was asked to rule on a trade that it had settled |
| A ruling that rests on the depository's hearsay needs nothing else | It dropped the seller's own posting, so that bank's omnibus lacked the credit |
| A late child must wait for every search under its hashes | Only for those of its own legs. Its parent's search for the other side waited for a grandchild, which waited for that child |
| A hash and an asset name one leg | A bank that pays its own client has both sides, and `allocate` passed both down. It now needs `--side` there |
| Every claimed debit can be paid | Not if a lost internal trade had funded it. It waits for funds, so the simulator's operator now sends them |

The outside check found that settlements were booked in order of hash, so a statement gave balances that the omnibus never had. They now follow the links. A ledger's own legs are still booked as they are claimed, and a root does not know how its transfers interleaved across children.

## What is left

- A neighbour that runs 0.4.0 states no [totals](wide-disasters.md#comparing-each-link), so a difference on its link shows only at the next settlement.
- A hub or a root [books as it hears](rebuilding-in-step.md). [Some evidence](bugs/rebuild-is-one-entry.md) is still on the heap until the end.
- A rebuild could replace the confirming of a restored ledger, with its witnesses. It is kept, because it changes nothing at the neighbours, so a later disk can still be put back.

## Choices in the model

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
| Any two; any three | Whole or held | 0.7; 8.1 million |
| All five | **Not finished:** no fault when it ran out of its 2 GB | 13.3 million |

Not modelled: transfers, internal trades, EXPECTs and tags, a ledger that is wiped twice, amounts, suspense, and the scopes inside an institution. `resend.pml` has the requests that are sent again.
An attempt that begins with READY (`AFTER_READY`) was modelled only after it was built, and had [a hole](bugs/forgotten-lock.md).
