# A desk saw the events of a token in the file

## Found by

A check of privacy and access, by reading.

## How it showed

An entry added to `credentials.json` under a desk's client name traded on the whole ledger, and that desk could follow its events.

## Cause

The clash was checked only when the desk's credential was issued.

## Fix

Such a token is refused whatever needs a trader's rights. It can still operate the ledger.

## Test

`DeskApiTest.aTokenInTheFileCannotTradeAsAClientThatIsADesks`.
