# Two desks that both accept a mismatch trade twice

## How it showed

Two desks instructed one trade with different amounts and no common id. Each accepted the other's allegement, and the trade settled twice, once at each amount.

## Cause

An acceptance is a new instruction, and leaves the desk's own one open for the other desk to accept. With no common id, a ledger cannot tell a mismatch from two trades that are alike.
Under one id accepting was refused, but not in the five seconds for which the desk's own instruction was still guessing, since matching did not know of it yet.

## Fix

Accepting is refused while an unmatched instruction here has the allegement's id or nearly its terms, whether it is listed or guessing. A desk that knows them to be two trades instructs the terms itself.
The search goes 1,000 each way, which a wrong ISIN needs.

At first, instructions with no id that differed in three terms counted as two trades. Now they count as one if they agree in two of the ISIN, the quantity and the amount, whatever else differs. Those that agree in less count as two.
To refuse while any opposite instruction is unmatched would have stopped every acceptance in `TwoDesksTest`'s first batch. No rule can do without such a line: a desk may well miss one trade while its counterparty misses another.

## Test

`MatchingTest.desksThatBothAcceptAMismatchWithNoCommonIdDoNotTradeTwice`, the two that follow it, and `NamesakeTest.desksThatBothAcceptAMismatchOfThreeTermsDoNotTradeTwice`.
