# A buyer that is cut off has paid, and has no shares, after the deadline

## Found by

A check of clocks.

## How it showed

A buyer lost its link to the securities tree just after its bid. It booked the cash leg, and its shares came only when the link did.

## Cause

Each leg comes down its own tree.

## Fix

It is open. A look-up now [answers](decided-lookup-fails.md), and says that the trade has settled.

A ledger that hears from neither parent cannot end a lock by the deadline. Take two runs that are the same up to the cut. In one the claim reaches the cash root in time, and in the other it does not.
The ledger sees the same in both, so whatever it does at the deadline is wrong in one of them, and leaves that trade with one leg.

A ledger that has booked one leg does know the outcome. We worked through booking both on that one message, and each way breaks another promise:

| Way | What breaks |
|---|---|
| Book the shares at once | The ledger's total is then more than its custodian's omnibus at the link position that the read states. The next SETTLED from the custodian carries the lower balance, and the ledger freezes |
| The same, and allow for it in that check | The shares can be locked for a sale that the custodian must refuse. And a bank's word alone has made shares, in a tree that it has no part in |
| Book them, but let nobody use them | That is what `expected` already shows |

## Test

`KnownIssuesTest.aBuyerThatHasPaidHasItsSharesByTheDeadline`, in `ledger`. It is expected to fail.
