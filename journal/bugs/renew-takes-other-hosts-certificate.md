# A process took up another machine's certificate

## Found by

The tester of privacy and access.

## How it showed

Renewed files were copied to the wrong machines. Each process presented them, and no client could connect.

## Cause

Nothing checked the names in a certificate.

## Fix

A reload refuses a certificate that has none of the present one's names, nor the address at which peers dial the host.

## Test

`ShutOutTest.aRenewalThatReachesTheWrongMachineIsNotTakenUp`.

## Still open

A start has no earlier certificate to compare with, and a sound one may name only the address that clients use. So a process that starts with the wrong files presents them. `ShutOutTest.aProcessDoesNotStartWithAnotherMachinesCertificate` shows that. It is expected to fail.
