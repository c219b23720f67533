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

## What is left

The first claim still takes the legs if nobody has the code: the parent that saw the lock lost the same span and was rebuilt without the institution's sound books, or the lock was made by 0.5.0.

No mark can close that. One that is kept so many hops up is erased by a loss of one more ledger. Only the secret and the cut-off reach every witness, and the taker chooses neither: a ticket's secret is older than the taker, and after READY the cash root picks the cut-off.
The two histories then leave the same bytes at every ledger, and only the desk knows which purchase it cancelled. Its claim is its word, as an allocation by the operator would be.

So this has no fix. Take two histories in which the institution and that parent lose the same span. In one, purchase A settles. In the other, A is cancelled and B settles under the same ticket. After the loss every ledger holds the same bytes in both, and A's claim is the same request. It must get the same answer: `settled` is wrong in the second history, and a refusal is wrong in the first. An answer of "unknown" only moves the choice to an operator, who must ask the same desk.

## Tests

`ClaimTest.norDoesItIfItIsClaimedFirst`, `norIfItsOwnLedgerDecidedTheTrade`, `norOnceItsBankHasBeenRebuiltFromIt` and `norIfItsBankIsLostBetweenTwoLossesOfItsOwn`. `norIfItsBankIsLostWithIt` is expected to fail.
