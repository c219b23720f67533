# A restored institution waited for ever for a frozen fund

## Found by

A check of upgrades and restores.

## How it showed

It stayed `unconfirmed` with all its neighbours running, and `excuse` was refused.

## Cause

A frozen ledger answered nobody, and a silent fund with holdings cannot be excused.

## Fix

A frozen ledger answers, as no witness. A custodian or a bank then goes on by itself, unless that child has work open. Any other parent may excuse it. See [restore witnesses](../restore-witnesses.md).

## Test

`RestoredTogetherTest.anInstitutionComesBackBesideAFrozenFund` and `RecoveryTest.aCustodianIsItsOwnWitnessBesideAFrozenChildUnlessThatHasWorkOpen`.
