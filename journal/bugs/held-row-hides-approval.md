# A held row is not marked as awaiting approval

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

The answer file said only `held`.

## Cause

An instruction shows one cause, and its own hold comes first.

## Fix

Not made. `approvals` lists it, and a release is refused with `not_approved`.

## Test

None.
