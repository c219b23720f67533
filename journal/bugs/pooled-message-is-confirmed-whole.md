# A pooled message is confirmed whole when only parts have settled

## Found by

Testers' scripts, `mixed/pooled-message-is-confirmed-whole` and `messages/pool-of-one-confirms-unsettled-shares`, at 57aff34f9.

## How it showed

A sese.025 confirmed 1,600 shares when 900 had settled.

## Cause

A pool's message was confirmed by its stated terms, and [its block could go in parts](pool-drops-npar.md).

## Fix

No gathered block goes in parts now. One that already has is confirmed part by part, under its `PoolId`.

## Test

`PoolsTest.aPoolOfOneNeverGoesInParts`. No test has a block that 0.6.0 left in parts.
