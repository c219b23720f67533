# A batch of acceptances stops a ledger for half a minute

## Found by

A tester of matching by name.

## How it showed

A desk sent 20,000 trades with ids, and then accepted 1,000 allegements. No replica took a write for 31 s.

## Cause

An acceptance is refused if an instruction here may be its other side. Guesses had no index, so each acceptance decoded all of them.

## Fix

Guesses are in an index of terms, like other listings. See [one matcher](../one-matcher.md).
That left a stall of 4 s on a very busy machine, since each acceptance still decoded a thousand neighbours. The search now sifts them by the keys of the index.

## Test

`NamesakeTest.anAcceptanceDoesNotReadEveryGuess`.
