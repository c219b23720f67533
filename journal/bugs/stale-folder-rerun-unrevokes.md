# A refused command, run again, undid a revocation

## Found by

The tester of privacy and access.

## How it showed

From a copy of the operator's folder that was one edition old, `certificate revoke` was refused. The second run succeeded, and a stolen key was let back in everywhere.

## Cause

The edition was signed and saved before any process was asked, so each run raised its number until it was the newest.

## Fix

Every command that signs or issues asks the running processes first. It takes up revocations that it has missed, and refuses if it has missed more. A process also refuses such an edition from its operator, if it has heard of the revocation.

Two interrupted commands had like effects. `renew` after half a `replace` gave the old machine a certificate that counted, and `retire-authority` after half a `new-authority` kept the old authority. Both now refuse.

## Test

`ShutOutTest.aFolderThatMissedARevocationKeepsIt`, `aFolderThatMissedAChangeOfAuthoritySignsNothing` and `aProcessTakesNoEditionThatForgetsARevocation`; `KeyringTest`.

## Cost

Each command waits up to 10 s more for each process that hangs.

## Still open

An edition is checked where it enters, and not between peers. One that enters at a process that never heard of the revocation, while all that did are silent, is passed on and undoes it. `OperatorTest.aLaterEditionThatAPeerPassesOnDoesNotUndoARevocation` shows that. It is expected to fail.
