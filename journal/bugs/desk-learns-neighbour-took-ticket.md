# A desk can tell that another desk has used a ticket

Fixed.

## Found by

A check of clients.

## How it showed

A funded desk presented a seller's ticket. Its receipt said `locked`, with one attempt, if no other desk of the ledger had used the ticket, and `pending`, with none, if one had.

## Cause

An instruction whose ticket is taken is [shadowed](../desks.md#a-ticket-that-another-desk-has-used): it sends nothing, and passes for one that waits for the other side.
That is no disguise where an instruction would lock before it has seen the other side, as a bid and a transfer's payer do. `DeskIsolationTest` put the shared ticket on hold, and so made no attempt in either case.

## Fix

The first fix gave a desk's purchase no tag. That left payments as they were, and [showed a bank which purchases were a desk's](bank-sorts-purchases-by-desk.md).

A shadowed instruction now makes real attempts under a decoy: a keyed hash that no secret opens and nobody expects. So it behaves just as one whose other side is away. Only its messages bear the decoy, and `locks` shows the ticket's hash. If the ticket passes to it, it ends that attempt and starts a true one.

| Idea | Why not |
|---|---|
| Show attempts that were never made | Balances, `locks` and the desk's other instructions would all have to see the funds locked, and freed after a round trip that varies as real ones do |
| Lock under the ticket's hash | The first payment shows the secret along its route, and anyone there could claim the second |

A desk still sees that a trade does not settle though it knows its seller to be ready.

## Test

`SharedTicketTest` compares all that a desk sees of its instruction and its locks, for a purchase and for a payment.

## Cost

A second use of a ticket locks its desk's funds for each attempt, and its banks see those attempts.
