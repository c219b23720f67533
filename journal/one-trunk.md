# One trunk between two institutions

## The problem

[The pool of boxes](one-pool-of-boxes.md) hid whose a new box was. But each pair of ledgers still had a channel, and a channel shows itself.
[Its boxes age together](bugs/box-age-sorts-trades-by-fund.md), [it has a door](bugs/doors-show-cards.md), and it calls again when a hub is rebuilt. A custodian got each fund's holding exactly.

## Options

They were argued, and only the last was built.

| Option | Why not |
|---|---|
| A much larger pool, or one for quiet pairs | It only makes the chains statistical. Doors and calls still count the funds |
| Addresses that follow from the pair's key and the hour | Every idle ledger wakes each hour, and the number of boxes counts the pairs |
| One standing address for an institution | The sender's custodian could then sort all trades by counterparty, and name it from the directory |
| Addresses that hold their route, sealed for each hop | Every hop must be upgraded first, and doors remain |
| Shared boxes, but each pair keeps its own numbers and acknowledgements | Two trades within a second share an acknowledgement only if they are one pair's |
| A pair's whole note inside two of a shared channel | Twice the notes, and the same leak |
| **One channel for two institutions, and no acknowledgement for a pair** | Chosen. What hops see follows from the bodies alone |

## What had to be solved

**Room.** A note has 120 bytes for a body and its boxes, and a dated TAKE needs 97. The inner seal takes 15: a kind, a 46-bit number for the pair, a length and a 64-bit tag.
The session and the body's number are sealed but not sent. That leaves 97 bytes, and one box. Parcels were first padded to that size, and the lack of boxes lost a trade after a stall. A longer body goes in two notes, and only an offer with extreme figures is one.

**Loss.** With no acknowledgement, a pair must be told of every loss. So a parcel that cannot be passed down is returned, and a trunk that restarts says so to its circuits. Each loss restarts the circuit, which matching already survives.
`model/circuit.pml` holds in 35,910 states with a rebuild, a loss and an early timer, and fails without any of its four rules. A first draft also counted bodies in a repeated answer. The model held without that, so it went.

**Cards.** 0.4.0 refuses a card with a new field, and two cards that share a key or an alias. So the institution's key goes in an alias, masked with the card's own key. 0.4.0 takes such a card and keeps the alias, and no stored layout changed.

**Who has which card.** A ledger that began under 0.4.0 cannot know whether a counterparty holds its old card. So it keeps the pair's own channel and door, and calls once on the trunk. The first parcel that arrives moves the pair. We first made that final, and [a rebuild undid it at one end](bugs/rebuild-forgets-move-to-trunk.md).
That is also why the pool stays, though we had hoped to delete it: it is all that protects a pair whose other side runs 0.4.0.

## A wrong guess

With the trunk, `OverloadTest.norDoesOneBetweenTwoDesks` lost one trade. We blamed admission, and counted three notes a trade instead of two. That changed nothing.
The old channels failed too, at five of seven commit times, and the test had only the other two. [The causes](bugs/last-note-starves.md) were older than the trunk.

| A commit takes, in ms | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|
| A pair's channel: trades a second | 1,490 | 1,043 | 782 | 566 | 477 | 432 | 296 |
| Lost | 2 | 0 | 14 | 2 | 0 | 19 | 2 |
| The trunk, with both causes mended | not run | 994 | 789 | 543 | 442 | 304 | 282 |
| Lost | | 0 | 0 | 0 | 0 | 0 | 0 |

## What it costs

- Two desks that need notes for every trade settle about 5% fewer, and 30% at one commit time. All the funds of two institutions now share that rate.
- Whoever holds two cards can tell that they are of one institution. Any shared channel needs that.
- An institution sees which institution each of its funds writes to, but not what it writes.
- Each body is sealed twice.
- A ledger of the institution that is itself rebuilt calls once for each card, so its custodian can count those cards.
