# Terms were read and then ignored

## Found by

Trying 0.3.0 as a desk would use it.

## How it showed

A sese.023 named Alder as receiver, and settled with Cedar, whose own message named a fourth party. A CSV file's `Counterparty` was skipped.
A sale for the 12th and its purchase for the 11th were both accepted, and the buyer's advice said the 11th. In files, a date that differed was refused as `deadline`, which the file did not have.

## Cause

The ticket had neither the parties nor the date, so the second ledger had nothing to compare them with.

## Fix

[The ticket carries both](../agreed-terms.md).

## Test

`AgreedTermsTest`, in `cli`, and the simulator's `TermsJudge`. `ticket-names-ignored` is planted.
