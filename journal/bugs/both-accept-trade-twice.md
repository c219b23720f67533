# Two desks that both accept a mismatch trade twice

## How it showed

Two desks instructed one trade with different amounts and no common id. Each accepted the other's allegement, and the trade settled twice, once at each amount.

## Cause

An acceptance is a new instruction, and leaves the desk's own one open for the other desk to accept. With no common id, a ledger cannot tell a mismatch from two trades that are alike.

## Fix

Under one common id, accepting is refused. With none it is open: the allegement is only marked `resembles_own`. Give trades a common id, and amend your own instruction instead of accepting.

## Test

`MatchingTest.desksThatBothAcceptAMismatchWithNoCommonIdDoNotTradeTwice` is expected to fail. `ByNameTest.theOtherHalfOfOnesOwnMismatchIsMarkedAndCannotBeAccepted` covers the refusal.
