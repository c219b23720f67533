# A bank told a desk's purchases from the others

Found by a tester of privacy and four eyes.

## How it showed

From `locks_refunded_total` and the omnibus balance, a bank worked out what one desk had spent.

## Cause

Only a credential for the whole ledger was given a tag, so a desk never bid. That was meant to [hide a used ticket](desk-learns-neighbour-took-ticket.md) from the desk.

## Fix

Every purchase bids, and the code that draws its tag is no longer told who sent it. A used ticket is hidden by a decoy instead. To stop all bids at a ledger with desks would have told one fund from another.

## Test

`SharedTicketTest`, and `ByNameTest.aDesksPurchaseBidsAsAnyOtherDoes`.
