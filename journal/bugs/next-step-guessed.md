# `next-step` trusted the restored books, and left out a step

## Found by

A tester who ran its commands as they were printed, on real processes.

## How it showed

- It printed `resume --postings-days 400`, with the backup's number. Run as printed, that ends the guard on postings, and undoes a longer keeping time of the lost span.
- After `restore --funds 0` at an institution with a fund, it printed a `rebuild` with no `--funds`, which only waited. Asked again, it printed the same.
- Under four eyes, each `credential issue` that it printed waited for a second operator, whose token the loss had revoked. It did not say so. A rule that was itself lost could not be entered in step 1, since it needs a token of step 2.
- With no keeping time stated, it took the operator's own later drain for the loss's.

## Fix

`48590020`. Both numbers are left for the operator to fill in, and the steps say what four eyes need. The books still cannot tell whose a drain is, so the step says that it may be the operator's own.

## Test

`AfterLossTest`, and `OutageTest.aNumberOfFundsThatIsTooLowIsAskedForAgain`.
