# One pool of boxes for an institution

[Trunks](one-trunk.md) have since replaced this, except for pairs that have a card of 0.4.0.

The loans were deleted in 0.6.0, with [the cards that needed them](one-ledger-for-good.md).

## The problem

Each fund kept its own spare boxes, and [a custodian sorted trades by them](bugs/custodian-sorts-trades-by-fund.md). The options were argued, and only the last was built.

| Option | Why not |
|---|---|
| The institution translates addresses | An address travels inside the seal, where the institution cannot change it |
| It mixes and delays its funds' BOXes | A fund that joins a day later has nobody to mix with, and 256 boxes each still count the funds |
| A fund opens a box only as it gives it | The BOX goes beside the note that gives it, which chains a pair's notes together |
| A fund borrows a stock of 256 | The pool then grows by 256 for each fund |
| **A fund borrows what one note needs, and returns the rest at once** | Chosen. The pool is drawn on just as if the pair were the institution's own |

The cost is a round trip to the institution before each of a fund's notes that gives boxes, and one message for each box. In `FundsMailTest` the custodian holds the same number of boxes at each step, with three funds or with none.

`model/loans.pml` searches 421,723 states with two faults, and fails without any of its three rules. `mailbox.pml` now lets a side wait for boxes, and holds in 2.7 million states with a rebuild and an old call.

## A level that asks nothing of a route

The new messages need level 2. We first raised the level everywhere, which made each new ledger send SPEAKS on every link. A dozen tests of replicas failed, since a link that has carried nothing is evidence at a start.
It also showed that the checksum of an amended instruction took in its route's level, so that a copy of the first version got `reference_conflict`. That is mended.

Nothing of level 2 is read by a hop outside. So only a fund and its parent speak of it, and a note bears its sender's own level.
