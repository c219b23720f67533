# Approved moves were never booked

## Found by

A tester of these fixes, on real processes of `0a201260`.

## How it showed

After a rebuild, two moves that fund each other were both approved with 200. Their funds then came out of suspense, and they stayed unbooked. `ee9e0417` had brought this in.

## Cause

The approvals of a ring were kept even if all were given and it did not fit, and only another decision tried it again.

## Fix

The last approval is refused as `insufficient_balance` if no other waiting move could bring funds, so the operator gives it again once they have come.

## Test

`DoubtfulMovesTest.theLastApprovalOfARingThatDoesNotFitIsRefused`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
