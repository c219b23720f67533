# A ledger sat on its claims if its keeper restarted while its referee was away

## Found by

Our own reading, before it was released.

## How it showed

In a test, the depository knew that a trade had settled, and told neither party until the cash root was back.

## Cause

A keeper's restart ends its runs, and a new run takes a turn. Only a ledger that had itself restarted could go on under a turn with no grant.

## Fix

After 1 s of silence a running ledger does as a restarted one does. It logs that its referee is unheard, and passes on claims under the new run. Clients still wait: a copy of the keeper from before that run would prove older disks, whose tag the referee still holds.

## Test

`AbsentRefereeTest.aLedgerWhoseKeeperRestartsPassesOnASecretWithoutItsReferee`.
