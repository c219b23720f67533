# A rebuild or a rotation shows how many pairs share a trunk

Found by the author of [trunks](../one-trunk.md), and by their tester.

## How it showed

In a test, a custodian passes more notes after a counterparty's rebuild if more of its client's funds had talked to it. No trade is tied to a fund.

## Cause

Each circuit calls by itself after a loss, and greets by itself after a rotation. A rebuilt ledger calls for every card, used or not.

## Fix

Open, and not tried. One restart of the trunk could stand for all its circuits' calls, but each pair would still say again what it has open.

## Test

`TrunkTest.aCounterpartysRebuildDoesNotShowHowManyFundsTalkToIt` is expected to fail.
