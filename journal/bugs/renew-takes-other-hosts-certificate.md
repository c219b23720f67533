# A process took up another machine's certificate

## Found by

A check of privacy and access.

## How it showed

Renewed files were copied to the wrong machines. Each process presented them, and no client could connect.

## Cause

Nothing checked the names in a certificate.

## Fix

A host notes in `known/` the names of the certificate that it presents. A reload or a start refuses one that has none of those, nor the address at which peers dial the host. With no such note, it refuses one that names another replica's machine and not its own.
Demanding the peer address would be simpler, but a sound certificate may name only the address that clients use.

## Test

`ShutOutTest.aRenewalThatReachesTheWrongMachineIsNotTakenUp` and `aProcessDoesNotStartWithAnotherMachinesCertificate`; `PeerNetworkTest.aFirstStartRefusesAnotherReplicasCertificate`.

## Cost

To give a process a certificate with only new names, none of them its peer address, delete the note first. The refusal names the file.
