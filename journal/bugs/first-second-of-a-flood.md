# Trades that start in the first second of a great flood can expire

## Found by

Running the load model's cases by name.

## How it showed

A buyer's custodian was offered six times what it can carry, with common ids. About 900 trades of the first two seconds expired, in time and for both parties. At three times its capacity none did.

## Cause

We first blamed the starts that nothing limits until a lag has been measured, and [tried a first window](auction-by-name-collapses.md). That was wrong: those trades settled.
The lost ones had waited about 8 s in the buyer's line. Their seller's own route showed no lag, so halfway to expiry it gave up its guesses and turned to notes, just before the buyers' turns came. The notes then queued behind thousands of offers.

## Fix

At a busy ledger a guess lasts twice as long as others have lately taken to settle, up to 15 s, even if its own route is calm (`Guesses`). An offer or a hint that shows it to be in vain still ends it.
At six times the capacity the loss fell from 966 to none, and at ten times from 2,727 to none.

## Test

`OverloadByNameTest.evenAtManyTimesWhatItsCustodianCanCarry`.
