# The pause ran past a widened expiry

## Found by

A check of the fixes to confirmation, deadlines and restores. No release had the widening.

## How it showed

Of a fund's 20 sales that were funded 1.3 s before `expires_at`, about half expired with no attempt.

## Cause

The pause went by the ladder's expiry, over 9 s later. So did back-offs, pacing and the buyers' line.

## Fix

All four ask `Headroom`. Crowds are still ordered and paced by the ladder's expiry, which they keep as a key.

## Test

`HeadroomTest.noPauseOutlastsTheWidenedExpiry`.
