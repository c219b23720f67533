# A desk can tell that another desk has used a ticket

Fixed for purchases. Open for one-leg payments.

## Found by

A check of clients.

## How it showed

A funded desk presented a seller's ticket. Its receipt said `locked`, with one attempt, if no other desk of the ledger had used the ticket, and `pending`, with none, if one had.

## Cause

An instruction whose ticket is taken is [shadowed](../desks.md#a-ticket-that-another-desk-has-used): it sends nothing, and passes for one that waits for the other side.
That is no disguise where an instruction would lock before it has seen the other side, as a bid and a transfer's payer do. `DeskIsolationTest` put the shared ticket on hold, and so made no attempt in either case.

## Fix

The server gives a desk's purchase no tag, so it makes no bid, and waits for READY with nothing locked. That is what a shadowed one shows.

## What is left

A transfer has no READY, so its payer must lock first. With its receiver away, a payment is `locked` and counts attempts, and a shadowed one stays `pending` with none.

| Idea | Why not |
|---|---|
| Leave out the tag, as for a purchase | A payment has none. The test below compares two with no tag, and they differ from the receipt on |
| Show attempts that were never made | Not built. Balances, `locks` and the desk's other instructions would all have to see the funds locked, and freed after a round trip to the root that varies as real ones do |
| Let the shadowed payment lock | The first payment shows the secret along its route, and anyone there could claim the second |
| Lock under another hash, which nobody expects | Not built. It is safe, but the hash is a party's name in every table and in `locks`, and must change when the ticket passes on |

A desk also still sees that a trade does not settle though it knows its seller to be ready.

## Test

`WritesTest.aDesksPurchaseHasNoTagAndSoMakesNoBid` fails without the fix. `SharedTicketTest` compares all that a desk sees of its instruction, from the receipt to its expiry.
It passes for a purchase, and is expected to fail for a payment.

## Cost

A desk's purchase takes the longer path. When [bids were brought in](../four-trips.md), that had a p50 of 372 ms against 176 on the small network, and 193 against 56 to 73 on the medium one.
It was not measured again. A credential for the whole ledger still bids.
