# Some memory is outside a ledger's limit

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

By reading. A root's remembered attempts are not counted, a copy during a download holds three ledgers, and packed ledgers have no limit. With no limit, the index of outcomes can exhaust direct memory and halt the host (index-halts-host).

## Cause

The limit adds up only the main tables, and is optional.

## Fix

None yet.

## Test

`KnownIssuesTest.theAttemptsThatARootRemembersCountAsMemory`, in `ledger`. It is expected to fail.
