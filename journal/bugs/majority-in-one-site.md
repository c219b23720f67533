# `provision` put a majority in one site

## Found by

A check of the operator's tools.

## How it showed

Of three sites, one had too little memory. `provision` exited 0 with a ledger in north, north and south, and losing north stopped it.

## Cause

Another site was only preferred, among the machines that still had room.

## Fix

With three sites or more, such a plan is refused before anything is written.

## Test

`MachinePlacementTest.aSiteThatIsTooSmallIsNotMadeUpForByAMajorityInAnother`.
