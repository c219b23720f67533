# The last release could not start a replica that this one had restored

## Found by

A tester of the operator's tools, on real processes, before it was released.

## How it showed

It exited with "snapshot has version 5".

## Cause

Restored data named no rules until its first start.

## Fix

`restore` records them, if the process has that jar.

## Test

None in CI. The script that found it passes.
