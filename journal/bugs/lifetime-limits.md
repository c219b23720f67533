# A ledger refused its 10,001st client for ever

## Found by

Reading the journal's list of limits.

## How it showed

After 10,000 clients, no credential could be issued to a new one, however many had been revoked.

## Cause

A client's sub-tree is kept for good, so that no other desk inherits its events. That table had a fixed size.

## Fix

Clients past 10,000 count 600 bytes each against the memory limit, which an operator can raise. We did not retire old clients, since a wider desk would then lose sight of their actions.

**Two limits remain, with no test:** a million replaced credentials, and 256 moved hosts on one card. Each entry shuts out a token or a machine, so none can simply be forgotten.

## Test

`CredentialsTest.aNewClientIsTakenAfterTenThousandAndAnOldOneStillKeepsItsSubtree`.
