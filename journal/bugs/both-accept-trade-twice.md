# Two desks that both accept a mismatch trade twice

## How it showed

Two desks instructed one trade with different amounts and no common id. Each accepted the other's allegement, and the trade settled twice, once at each amount.

## Cause

An acceptance is a new instruction, and leaves the desk's own one open for the other desk to accept. With no common id, a ledger cannot tell a mismatch from two trades that are alike.
Under one id accepting was refused, but not in the five seconds for which the desk's own instruction was still guessing, since matching did not know of it yet.

## Fix

Accepting is refused while an unmatched instruction here has the allegement's id or nearly its terms. A desk that knows them to be two trades instructs the terms itself.

The line has moved twice. At first, three differing terms made two trades. Then it took two of the ISIN, the quantity and the amount to make one trade. That missed the commonest slip, since a wrong quantity brings a wrong amount.
Now any one of those three is enough, unless two common ids tell the instructions apart. `Likenesses` counts the unmatched instructions by each, so no number of others can hide one. The earlier search stopped after 1,000 each way.

Two instructions that share none of the three count as two trades. To refuse those too would stop nearly every acceptance between busy desks, and they would learn to ignore the warning.

It costs up to 288 bytes for each unmatched instruction, and more refusals. In `TwoDesksTest` the first desk could accept 15 of its 20 missed trades by their ids, and now instructs the terms of all 20.

## Test

`MatchingTest.desksThatBothAcceptAMismatchWithNoCommonIdDoNotTradeTwice`, the two that follow it, and `NamesakeTest.norDoThoseWhoseInstructionsShareOnlyOneTerm`.
