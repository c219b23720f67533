# A dead leader's last append undid a pact

## Found by

A tester's script, `quorum/late-pass-undoes-pact`.

## How it showed

A busy hub's leader was killed while the follower that carried its log was a little behind. The other two served on, but had no pact, so the ledger stopped when one of them later restarted.

## Cause

The spare was refused at the dead leader's address, and then got that leader's last append from the carrier. It took the append for a sign of life.

## Fix

An append that a peer passes on no longer counts as word from its leader. It costs nothing.

## Test

`PactTest.aDeadLeadersAppendThatIsPassedOnLateIsNoSignOfLife`.
