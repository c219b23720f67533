# A ticket is refused for the name on a card

## Found by

A tester of these fixes, on real processes of `0a201260`.

## How it showed

With cards that were printed with `--name`, 70 of 256 right ways to name the two parties got `ticket_mismatch`.

## Cause

`TicketNames` does not translate the card's own name to its ledger's, and finds no card by its ledger's name.

## Fix

A ticket calls its taker by its ledger's name whenever the card gives that. A buyer that names a ledger is compared with the names on that ledger's card.

The ledger's name was not made one more alias. Two institutions may each have a `fund1`, which is a reason to print with `--name`, and their cards would then conflict.

## Test

`NamedPartyTest.eachSideMayCallTheOtherByTheNameOnItsCard`, which was an expected failure, and `soTheyAreFromCardsUnderOtherNames`.
