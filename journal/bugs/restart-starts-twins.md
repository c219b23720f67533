# `restart` started other machines' replicas on this one

## Found by

A check of the operator's tools, by reading.

## How it showed

On a machine that had the whole folder and ran one replica, `restart` without `--with` went on to start the others there, on empty disks.

## Cause

It refused only if none of the processes was local.

## Fix

It also refuses if one that is not running here answers.

## Test

`ShutOutTest.aRestartOnOneMachineStartsNoTwinOfAnothersReplica`.
