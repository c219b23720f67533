# `vouch` said that it had vouched for a diverged replica

## Found by

A check of the operator's tools, by reading.

## How it showed

In a test, the call got 200 and changed nothing.

## Cause

Only a damaged disk was refused.

## Fix

It is refused as `disk_damaged`, with the reason.

## Test

`MisleadingAnswersTest.aDivergedReplicaIsNotCalledVouchedFor`.
