# Another firm's card passed for a rotation

## How it ended

In 0.6.0 nothing goes by name under a card of 0.4.0, so what this page says of such cards, and their tests, are gone. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## Found by

A tester of the clients, on real processes of `a45120b9`.

## How it showed

Two unrelated funds printed their cards under one name, and the second had rotated once. Its card was added as the first one's next. It was then shown an open payment to the first one's BIC, accepted it, and got USD 5,000.

## Cause

A counterparty was known by its card's name alone, and any later generation was its next.

## Fix

A new key under a trusted name must have the same institution and ledger in its `institution:` alias. If either card has no such alias, the institution that the counterparty has told in its notes decides. Failing that, two cards that both have aliases must share one.

Another ledger can still take over a name once that is revoked. It is the way back from a stolen key, and the revocation holds every open trade until somebody releases it.
Two namesakes cannot be told apart if one has a card of 0.4.0, has told no institution, and either has no alias.

## Test

`CardLineageTest.aNamesakesCardIsNoRotation` and `withNoInstitutionToGoByTheAliasesTell`.
