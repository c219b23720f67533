# A ticket is refused for the name on a card

## Found by

A tester of these fixes, on real processes of `0a201260`.

## How it showed

With cards that were printed with `--name`, 70 of 256 right ways to name the two parties got `ticket_mismatch`.

## Cause

`TicketNames` does not translate the card's own name to its ledger's, and finds no card by its ledger's name.

## Fix

Not made. Name both parties by their BICs.

## Test

`NamedPartyTest.eachSideMayCallTheOtherByTheNameOnItsCard` is expected to fail.
