# A counterparty tells a short account from a hold

## Found by

A tester of privacy.

## How it showed

With a common id, a held side matched within 1.4 s and a short one after 5 s. The counterparty named the reason in 32 trades of 32.

## Cause

A hold ended a guess, and a shortage did not.

## Fix

A held instruction sits out its guess as a short one does. So a held trade with an id that is due now shows as matched after 5 s, and not at once.
A ledger that has lost work still ends such guesses, since it must look for what settled by notes.

## Test

`NamesakeTest.aHeldSideMatchesJustWhenAShortOneDoes`.
