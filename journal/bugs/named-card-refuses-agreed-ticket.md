# A card under another name refused an agreed ticket

Found by a tester of the clients, on real processes.

## How it showed

Two ledgers printed their cards with `--name`. A purchase by ticket was then refused as `ticket_mismatch`, though both sides gave the same two BICs.

## Cause

A ledger does not know the names on its own card. So a ticket calls each side by its ledger's name, and took the name on a card to be that.

## Fix

A card under another name gives its ledger's in the `institution:` alias, which 0.4.0 keeps without reading.
A card of 0.4.0 has no such alias. If no ledger could have its name, the ticket keeps the names that the seller gave, so both sides must give the same ones until the card is printed again.

Logging a card's names was the other choice. But printing a card is a read, and a ledger may give each counterparty a different one.

## Test

`NamedPartyTest.soTheyAreFromCardsUnderOtherNames`.
