# A next card under another name became a second counterparty

## Found by

A tester of the clients, on real processes of `a45120b9`.

## How it showed

A fund rotated, and printed its card without its first `--name`. Trades under the old name then never matched. The fund cancelled a matched trade alone, since the second counterparty denied the match.

## Cause

A counterparty was known by its card's name alone. Neither `rotate` nor the manual said to keep the name, and the console could not.

## Fix

A card is refused if its ledger's card of another generation is trusted under another name. A new name can be an alias. It is [still open](rename-strands-open-trades.md) once the old name is revoked. `rotate` says to keep the name, and the console has a field for it.
A card that 0.4.0 printed does not say whose it is, so the card after it is not checked.

## Test

`CardLineageTest.aNextCardUnderAnotherNameIsNoSecondCounterparty`.
