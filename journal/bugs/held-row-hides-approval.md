# A held row is not marked as awaiting approval

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

The answer file said only `held`.

## Cause

An instruction shows one cause, and its own hold comes first.

## Fix

A hold remembers that approval is awaited too, and the instruction shows that first, since it must come first. One that 0.4.0 stored with both still shows only its hold.

## Test

`FourEyesTest.aHoldDoesNotHideTheWaitForApproval`.
