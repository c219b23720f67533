# New funds of an old institution each opened a door

Found by a tester of [trunks](../one-trunk.md).

## How it showed

An institution that began on 0.4.0 had retired its old card. Each fund that joined later still opened a door of its own, so its custodian could count them.

## Cause

A fund doubted its own cards whenever its parent's books had begun on 0.4.0.

## Fix

A parent that has the key when a fund first speaks says so. That fund has printed no card without the key.

## Test

`TrunkTest.aNewFundOfAnOldInstitutionOpensNoDoor`.
