# A cancelled purchase that is claimed first takes its successor's legs

## Found by

A review of the tests that [epochs](../epochs.md) replaced. They had the cancelled purchase come first, and the new ones have it come last.

## How it showed

A desk cancelled a purchase, and used its ticket for another account. After a loss it claimed both in their first order, though the manual says to leave out what was cancelled.
The first was `settled`, so the shares went to the wrong account. The second got `rebuild_conflict`.

## Cause

A taker left no mark in the settlement, so it was known only by its ticket or its common id. The books had lost the cancel.

## Fix

Each lock of an own instruction bears 24 bits that follow from its client and reference. They go where a hub already put "one of my own": in the via, or in the seal or memo if the ledger decides the trade itself.
So no message changed, and a neighbour on 0.5.0 keeps them and gives them back. A claim whose code differs gets `rebuild_conflict`.

An institution now gives a via with every LOCK, also a fund's. Its mask is new for each attempt, so it is noise outside, and it depends on no account.
That costs one block of AES for each lock, four bytes on one link, and four in the parent's posting.

A debit that a rebuild posts keeps the via that the parent gave back, and later testimony repeats that unchanged. So the code outlasts any run of losses in which the institution and its parent take turns.
At first the institution made that via anew, and a review found the leak: a fund's debit in suspense came back with another via than its lock had, while an own debit's was the same. A parent that withheld its vias could tell them apart too. It then gave none, which lost the code if the parent was rebuilt between two losses of the institution. The parent's own word tells it nothing, whatever it said (`RebuildPrivacyTest.aRebuiltDebitDoesNotShowThatAFundPaid`).
That costs 14 bytes in each such posting. In memory it takes the place of the flag that said the posting was rebuilt.

| Option | Why not |
|---|---|
| The buyer's tag or proof | No ledger stores either, and a transfer or a retry has no tag |
| A via on the EXPECT too, so that both parents have it | An EXPECT has no cut-off, so its mask repeats. The parent would see when a ticket had passed to another instruction |
| A keyed digest, as a secret's mark has | Two rounds of SHA-256 for each lock. The mask already hides the code |
| An operator rules on rivals, as in the [quarantine](../quarantine.md) | It costs each honest claim a wait |

## Where nobody has the code

The code is gone if the parent that saw the lock lost the same span, or if 0.5.0 made the lock. There the first claim still took the legs.

No mark can close that. One that is kept so many hops up is erased by a loss of one more ledger. Only the secret and the cut-off reach every witness, and the taker chooses neither. So a history in which purchase A settles, and one in which A is cancelled and B settles, leave the same bytes at every ledger. We took that for a proof that no fix exists. But the ledger need not answer as if it knew.

Such a claim is now refused. It succeeds once an operator has allocated a leg to one of its accounts, or if it is sent as `certain`, which is the sender's word that it has no rival.

| Option | Verdict |
|---|---|
| Refuse the second use of a ticket | Two desks may not learn of each other's use, and a refused instruction leaves no use to find. So rivals would remain |
| Only the operator's allocation | The ledger cannot tell which claims have a rival, so after a wide loss every purchase would be allocated by hand. A block cannot be allocated at all, since that takes one account |
| **That, or the desk's word** | A desk that was told that an instruction had settled knows. The few that had no outcome go to the operator |

It costs a second request for a program that does not send `certain`, and only where the code is gone.

## Tests

`ClaimTest.norDoesItIfItIsClaimedFirst`, `norIfItsOwnLedgerDecidedTheTrade`, `norOnceItsBankHasBeenRebuiltFromIt`, `norIfItsBankIsLostBetweenTwoLossesOfItsOwn` and `norIfItsBankIsLostWithIt`. The simulator's desks now claim their cancelled instructions first.
