# Securities stay in the income account

## Found by

Our own reading.

## How it showed

A client moves shares into `corporate-actions/income`, and cannot move them out again.

## Why it is open

No client can debit that account. Clients may credit it, so that an institution can pass on cash that an issuer paid directly, and securities are not refused. No fix has been built.

## Test

`KnownDividendIssuesTest.securitiesAreKeptOutOfTheIncomeAccountOrCanLeaveIt` is expected to fail.
