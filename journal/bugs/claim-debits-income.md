# A claim can have the income account pay

## Found by

A tester, by reading the code.

## How it showed

After a loss, a desk claimed its payment with `corporate-actions/income` as the paying account. The claim was accepted, so the debit would take what is there for holders.

## Cause

A claim skips the rules that an operator can change, and skipped this one with them.

## Fix

A claim is checked for the income account and for vouchers, as an instruction and a reallocation are.

## Cost

None.

## Test

`ClaimIncomeTest`.
