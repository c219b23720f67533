# Lasting overload by name collapses

## Found by

`bench --by-name` on `full-spikes` at 50,000 a second, which was past capacity. It fell from 31,000 a second to 5,000, and parties were told late. By ticket it held 45,000.

## Cause

Guesses that outlasted their time all fell back to notes. Also, only sales are paced. A purchase by name needs no ticket, so purchases fill the network while their sales are refused, and then expire.

## Fix

Sales, purchases and first notes all wait in [one line](../one-line.md), and both ledgers refuse the same trades first.
The driver also sent a refused purchase again after 250 ms. It now waits as long as the 429 asks.

## Test

`OverloadTest.threeTimesTheCapacityByNameLosesNoTradeThatBothSidesHadEntered`, the two after it, and `MatchingTest.aQueueKeepsOutAFloodOfPurchasesWhoseSalesItKeepsOut`.
