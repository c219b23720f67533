# Under four eyes, a claim can name accounts that nobody approved

## Found by

A tester's script, `clients2/claim-changes-approved-accounts`.

## How it showed

A payment from one fund was approved, and settled in a span that was then lost. Its maker claimed it with another fund as the payer. That fund paid, and no second person was asked, though a move between the two needed one.

## Cause

No account is in a secret or in a lock's code, since neither may depend on one. The books had lost the approval, and a claim is carried out with no rule applied.

## Why it is open

A claim that takes legs should wait for approval, with its accounts shown. That needs a kind of proposal that is neither a move nor a hold, and it is not built. To refuse such claims would leave every leg of a loss to be allocated by hand.

## Test

`ClaimTest.underFourEyesItsMakerAloneCannotChooseOtherAccounts` is expected to fail.
