# A command said `unavailable`, though its sale was open

## Found by

A check of the fixes to clients and limits. No release had it.

## How it showed

`instruct --deadline 10m` lost its reply, and its next try conflicted with the first. The link then went down, and the command failed with `unavailable` and no reference.

## Cause

Once [each try had its own deadline](rerun-conflicts-with-itself.md), such a conflict was settled by new calls, which knew of no unanswered copy.

## Fix

Any passing error of those calls is `unknown_outcome`, and names the reference.

## Test

`OwnConflictTest`.
