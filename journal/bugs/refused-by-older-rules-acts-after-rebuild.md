# What an older rulebook had refused acted after a rebuild

## Found by

A tester of the core and a tester of the operator's tools, on real processes.

## How it showed

An issue of an unlisted ISIN was refused, and made under a new reference after the listing. After a rebuild both were booked. A purchase that had been refused likewise paid, and so did a delivery that had been refused for a closed day.

## Cause

A rebuilt ledger hears the newest rulebook before anything is sent again.

## Fix

The ledger keeps which ISINs it has heard of in its quarantine, and whether it has heard a calendar. A move, an issue or a redemption of such an ISIN waits for an operator. An instruction of one, or with a date after a new calendar, or with a deadline that was too far at the backup, neither matches nor settles until it is released after `clear-alarms`, and says why. Its legs or its match end that doubt.

**Open in 0.5.0:** an instruction that was refused for a card or an account, which the operator has entered again ahead of it, is on hold like any other. The runbook has the operator cancel what a desk had been told was refused. Nothing marks it as one to ask about. Marking all that use a new account or card was not tried.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. An old instruction can only claim legs, and one that was refused has none.

## Test

`EpochTest.norOneWhoseAccountIsOpenedAheadOfIt` and `norAnIssueThatOlderRulesHadRefused`.
