# The seller's tag

## The problem

Banks see all of a bid, so [one could put a stranger on either side](bugs/bank-buys-in-clients-place.md) of a trade by name. Something that banks never see had to tie the seller's lock to the buyer's EXPECT.

## Options

| Option | Why not |
|---|---|
| No bid by name, since the path through READY is safe | A bank would sort purchases by how they were instructed, and so [by desk](bugs/bank-sorts-purchases-by-desk.md). It also doubles the trips |
| Derive the buyer's tag from the pair's key | The seller then knows it, and can be paid for shares that it delivers to itself. The model finds that |
| A new value in EXPECT and LOCK, for the depository to compare | Both parties' routes must be new, and a buyer by ticket must know its seller's release |
| Marker bits in the proofs, with no new field | A seller cannot know whether the roots read them. Under old roots every bid would hold its locks for ten seconds |
| A key for tickets, made from their terms | A bank could guess the shares, and check its guess |
| **A tag on the seller's lock, which the depository folds into MATCHED** | Chosen. No message has a new type, and only the seller's route matters |

A seller by ticket echoes the bid's proof as its tag, and the cash root allows for that. So one hop cannot tell tickets from names, and a buyer of 0.4.0 bids as before.

## What the model found

`model/substitute.pml` holds in 232,265 states with every bank cheating, and in 3,765,470 with a cheating seller. It fails without any of its five rules.

Two of them close the way through READY. Near a deadline, READY gets the cut-off of a bid that was held back. So a bid has a proof of its own, and after READY no tag is allowed.
That last rule made `settlement.pml` stall: a buyer whose bid was back could still pay for shares that matched its tagged EXPECT. It now declines them.

## Learning the route

SPEAKS on every link [had failed before](one-pool-of-boxes.md), since a link that has not moved is evidence at a start. So only an institution with cards asks, and only beside another message. Its custodian asks in turn.
A hop refunds a tagged lock if its own route is old, since 0.4.0 would drop it and never end it. After a rebuild at [either end](bugs/rebuilt-with-old-parent-locks-forever.md), a neighbour counts as old until it speaks again.

## What it costs

- Eight bytes in each lock that answers a bid, and in each open decision at the cash root. The proofs and the tag come from one hash, as the proof did.
- During an upgrade a bid by name is declined, which adds 250 ms and the trips of READY. So may the first one afterwards.
- A custodian and a bank that compare tags can tell a guessed trade from one by ticket.
- A party's custodian and a bank together can still put in a stranger. The custodian holds the omnibus, so no message could stop it.
