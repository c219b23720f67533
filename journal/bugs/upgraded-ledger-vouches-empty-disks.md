# After an upgrade, empty disks started under the last release

## Found by

A tester of the operator's tools, on real processes, before it was released.

## How it showed

`vouch` took them, as 0.4.0 did, and the ledger then stayed halted beside a whole keeper.

## Cause

`releases/first` named the last release until the next upgrade, so that an emptied disk could read a keeper from before the switch.

## Fix

Once the keeper has the new books, `upgrade` withdraws the staging at each replica, which then names its own rules there. A replica that is down at that moment keeps the old name until `upgrade` is run again.

## Test

`.ci/check-switch` reads each replica's `releases/first`.
