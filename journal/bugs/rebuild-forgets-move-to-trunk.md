# A rebuild undid a pair's move to the trunk, at one end

Found by a tester of [trunks](../one-trunk.md).

## How it ended

In 0.6.0 nothing goes by name under a card of 0.4.0, so what this page says of such cards, and their tests, are gone. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## How it showed

Two ledgers of 0.4.0 upgraded and exchanged cards again. One was rebuilt from a backup made in between, and no trade by name matched.

## Cause

The other had shut the pair's own door, at which the rebuilt one now called.

## Fix

A ledger keeps those doors until it has retired its cards of 0.4.0. A call there makes it call on the trunk. If that has no answer for six seconds, the pair uses its own channel, until a parcel comes.

## Test

`TrunkTest.aPairLeavesTheTrunkIfOneSideCallsAtItsDoorAndDoesNotAnswerOnTheTrunk`.
