# A successor took a token that had been changed

## Found by

A check of the operator's tools.

## How it showed

The operator's token was changed on every replica. The machine that `replace` added took the old one, and refused the new.

## Cause

`replace` copied `credentials.json` from the operator's folder, where nobody had changed it.

## Fix

`peers` gives a digest of the file that a process runs with, and `replace` refuses unless its copy matches. If no process answers, the copy must hold the profile's token.

## Test

`ShutOutTest.aSuccessorGetsNoCredentialsThatTheReplicasHaveDropped`.
