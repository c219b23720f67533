# Disks from before an upgrade are recovered under the release before it

## Found by

A tester of the operator's tools, on real processes, before it was released.

## How it showed

A fund's data and its keeper went back to before the upgrade. Its rebuild ran under 0.4.0, and waited for ever for a testimony that it could not read.

## Cause

Data is run by the release that wrote it. Its neighbours still went by the level that it had announced.

## Fix

**Half fixed.** A witness now goes by the level that each question states, so the rebuild ends. The ledger then serves under 0.4.0 until `upgrade` is run again, and nothing says so. A fund or its institution may meanwhile send the other messages that it cannot read.

## Test

None.
