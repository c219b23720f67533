# A root serves old books until a witness is back

## Found by

The model in [the root's seal](../root-seal.md), before the release of 0.6.0.

## How it showed

A root's machines went back to before a delivery that its receiver had booked. While the receiver's custodian was cut off, the root told the deliverer `expired`.

## Cause

The root hears just what sound books would hear beside a child that is only down.

## Fix

[None](../root-seal.md#what-is-left), unless every restarted root waits for every child.

Take two histories in which a root restarts while one child is down. In the first its disks are current. In the second they are older, and lack a transfer that only that child saw. The root has the same disks and hears the same bytes in both, so it does the same in both. If it waits, any one participant that is down stops the whole network after every restart of a root. If it serves, it is wrong in the second history.

Holding back only the instructions that were open does not help. The lost transfer may have been instructed after the old disks' time, and its payer could then spend the same shares again.

What removes the second history is a witness outside the root's machines before each outcome leaves. That is what a keeper is, so a root that is covered does not have this fault.

## Test

`RestoredTogetherTest.norWhileThatChildIsCutOff`, in `simulator`. It is expected to fail.
