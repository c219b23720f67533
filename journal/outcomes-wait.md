# A decision waits for its witness

## The problem

A client was told only of work that a parent's [bookmark](bookmarks.md) reached. A child was told whatever was cleared, on the ground that a neighbour remembers what it was sent.
But a child's word stops no ledger, and the child may be down. So an [institution](bugs/old-institution-serves-beside-fund.md) or a [root](bugs/old-root-serves-without-witness.md) on old disks could say `expired` of a delivery that its child had booked.

## The rule

**A child hears of what a ledger has decided by itself only once a parent's bookmark reaches that entry.** While the ledger is uncovered, its referee must also hold a later tag. The roots stand in each other's place as parents.

| What goes down | It waits for |
|---|---|
| A payment, a free delivery, or an internal trade or transfer, at the ledger that decides it | A bookmark, however long the parents are silent |
| A dividend's messages, and the settlements that a rebuild restates, at any ledger | The same |
| Testimony for a child that is being rebuilt, from a root or an institution | The same |
| A trade's cash, at the cash root | Its keeper. While it is uncovered, a bookmark |
| A settlement that came from above | Nothing. The parent keeps it until it is acknowledged, and after that the link shows the loss |
| A match or a refund | Nothing. Old books cannot settle what they refunded, and they refund a match that they lack. They [decide nothing](bugs/unproved-books-refund.md) until they have read their bookmark |

A link keeps its order, so whatever follows a decision on that link waits too. The rule needs no message and no stored field. A link notes the position of its last decision in memory, and books that were just loaded take every settlement in an outbox for one.
`model/witness.pml` checks the rule, and finds a lost outcome without each part of it.

Bookmarks keep their beat, and none is sent because a decision is waiting. So a parent learns nothing new. A fund that is party to an internal settlement can see when its institution's bookmark left, as the institution's desks can.

## What it costs

These are milliseconds of simulated time, from the first instruction until both clients have been told. Each is the mean and the 99th percentile of 300 deals, with a machine for each replica.

| | Covered, before | Covered, now | Uncovered, before | Uncovered, now |
|---|---|---|---|---|
| A trade | 303; 405 | 310; 416 | 311; 402 | 327; 422 |
| A fund's trade | 365; 459 | 361; 439 | 379; 494 | 428; 540 |
| A payment | 307; 384 | 350; 472 | 313; 388 | 376; 483 |
| A delivery to the institution's own fund | 173; 241 | 215; 293 | 200; 269 | 246; 329 |
| A trade, when each has a transfer beside it on the same links | 302; 381 | 338; 452 | 306; 379 | 374; 489 |

The larger cost is in an outage. While one root is wholly down, the other's payments or free deliveries stay locked, and so does all that follows them on those links. The same goes for the funds of an institution that reaches neither parent.
An operator who knows that the parent will be away for long can vouch. That lasts until a parent answers or the leader changes.

## Options

| Option | Verdict |
|---|---|
| Wait only while uncovered | A ledger that goes back with its keeper would still deny what its child has booked |
| Give up on silent parents after 500 ms, as for clients | The same, for as long as the parents are away. The model finds it (`WITHOUT=NO_PATIENCE`) |
| Hold every message to a child | Each hop down would wait a beat. It would spare only a rebuild after which nothing was wrong |
| Place a bookmark as soon as a decision waits | The parent would see each internal trade |
| Hold a covered cash root's trades too | Built, and measured at 308; 420 for a trade and 378; 461 for a fund's. But under load every entry has a trade for every bank, so each LOCKED and SETTLED would wait a beat. It was left out, and [that case stays open](bugs/old-root-serves-without-witness.md) |
| The parent logs each bookmark before it answers | Built, to close the 250 ms in which a parent can forget one. Every answer to every client took about 20 ms longer (329; 430 for a trade), and an idle custodian with one child logged 20 entries a second in place of 0.3. It was left out |
| Clients never go without a bookmark either | Not built. A ledger that is cut off must still show a trade as overdue and answer look-ups, and one that is not yet admitted has no parent to ask |

The last two are why work inside one ledger [can still be lost unnoticed](bookmarks.md#what-no-rule-can-notice).
