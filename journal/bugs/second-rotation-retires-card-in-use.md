# A second rotation ended a card that was in use

Found by a tester of clients.

## How it showed

`counterparty rotate` was run twice. A funded trade then expired, and both ledgers stayed `calling`.

## Cause

A ledger keeps two cards, and a third ended the first with no word.

## Fix

A rotation is refused until the older card has been retired.

## Test

`ByNameTest.aRevokedCounterpartyTradesAgainWithItsNextCard`.
