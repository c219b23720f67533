# A refused command, run again, undid a revocation

## Found by

A check of privacy and access.

## How it showed

From a copy of the operator's folder that was one edition old, `certificate revoke` was refused. The second run succeeded, and a stolen key was let back in everywhere.

## Cause

The edition was signed and saved before any process was asked, so each run raised its number until it was the newest.

## Fix

Every command that signs or issues asks the running processes first. It takes up revocations that it has missed, and refuses if it has missed more. A process also refuses such an edition from its operator, if it has heard of the revocation.

Two interrupted commands had like effects. `renew` after half a `replace` gave the old machine a certificate that counted, and `retire-authority` after half a `new-authority` kept the old authority. Both now refuse.

That left an edition that enters at a process which never heard of the revocation, while all that did are silent. Peers took it for its higher number. Now no edition undoes another: a card keeps each that shuts out more than the rest, even one with a lower number, and a retired authority never counts again.
Refusing such an edition between peers would have lost its own revocations, and left the process where it entered open to the stolen key.

## Test

`ShutOutTest.aFolderThatMissedARevocationKeepsIt`, `aFolderThatMissedAChangeOfAuthoritySignsNothing` and `aProcessTakesNoEditionThatForgetsARevocation`; `KeyringTest`. `OperatorTest` gives a host five cards from forked folders in 40 orders.

## Cost

Each command waits up to 10 s more for each process that hangs. A card keeps one more edition for each change of authority, so it has room for 128 and not 64.
