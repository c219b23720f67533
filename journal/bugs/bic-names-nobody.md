# Two wrong BICs are not compared

## Found by

A check, with two sese.023 messages that each named a third firm's BIC.

## How it showed

Both were accepted. The opposite happens too: a right pair is refused when one side gives a name and the other a BIC, or a firm's full name in place of its ledger's.

## Cause

A ledger knows only its own name, and no BIC. A side that gives only the other's BIC therefore has nothing for the other's message to be compared with.

## Fix

A card lists a ledger's BICs and LEI. An issuer that has the card puts both ledgers' own names in the ticket, and a taker compares the issuer with every name on the card. By name, a BIC with no card is refused, and the lock bears a proof.

With no cards, a right pair and a wrong pair that each give only the other's BIC look the same. Both are now refused at the taker, which is asked for its own `party`.
So the name that an issuer gives is always compared if the taker names anybody. An issuer that gives no name of its own, and has no card, has stated nothing for the taker's `counterparty` to differ from.

## Test

`NamedPartyTest.aTicketsBicsAreReadFromTheCards`. It replaces a test that only asked the server to fill in `party`, which the ledger now does.
