# A root serves old books until a witness is back

## Found by

The model in [the root's seal](../root-seal.md), before the release of 0.6.0.

## How it showed

A root's machines went back to before a delivery that its receiver had booked. While the receiver's custodian was cut off, the root told the deliverer `expired`.

## Cause

The root hears just what sound books would hear beside a child that is only down.

## Fix

[None](../root-seal.md#what-is-left), unless every restarted root waits for every child.

## Test

`RestoredTogetherTest.norWhileThatChildIsCutOff`, in `simulator`. It is expected to fail.
