# Trades of many sizes show what a desk holds

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Of two institutions with 100 shares, the one whose desk has 90 settles a sale of 80, and the one whose desk has 50 lets it expire.

## Cause

A trade is funded from the account that it names, and the counterparty sees whether it settles.

## Fix

There is none. Take two institutions with 100 shares, whose desks have 90 and 50, and the same sale of 80 from that desk. The first is funded, so it must settle. The second must not, or the desk would go below zero or be paid for another's shares. A counterparty is told the outcome, so it tells the two apart.

What can be hidden is: it is not told why, the refund of its bid comes at the same moment, and a held or absent seller looks the same. Each probe also needs the desk to instruct a trade of that size. An institution that wants more can sell from one pooled account, and allocate by moves afterwards.

## Test

`KnownIssuesTest.aCounterpartySeesTheSameWhateverTheSplit`, in `ledger`. It is expected to fail.
