# A CA file of another spelling turned revocations off

## How it showed

With a file from `openssl x509 -trustout`, a client sent its token to a revoked replica.

## Cause

TLS and `Revocations` each parsed the file in their own way. The second found no authority, and so could verify no card.

## Fix

The file is parsed once, and TLS is given that list. A replica's own certificate is left out of it, and a file with no authority is an error.

## Test

`ClientRevocationTest.aRevocationCountsHoweverTheCaFileIsSpelt` and `aReplicasOwnCertificateIsNoCaFile`.
