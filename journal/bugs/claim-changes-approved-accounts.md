# Under four eyes, a claim could name accounts that nobody approved

## Found by

A tester's script, `clients2/claim-changes-approved-accounts`.

## How it showed

A payment from one fund was approved, and settled in a span that was then lost. Its maker claimed it with another fund as the payer. That fund paid, and no second person was asked, though a move between the two needed one.

## Cause

No account is in a secret or in a lock's code, since neither may depend on one. The books had lost the approval, and a claim was carried out with no rule applied.

## Fix

While moves need a second person, a claim that would take legs from suspense waits as a move does, and its approver sees its accounts. Its approval carries it out. Without that rule its maker could make the same move alone, so nothing waits.

The ledger looks for the legs first, so nobody is asked about a claim that finds nothing. Nor is anybody asked if the books have the instruction open with those accounts, or if an operator has allocated the legs.

## Cost

One approval for each such claim. Its legs stay in suspense meanwhile. A rejected claim cannot be asked for again within a day, but an operator can allocate its legs.

## Test

`ClaimTest.underFourEyesItsMakerAloneCannotChooseOtherAccounts`, and the test after it.
