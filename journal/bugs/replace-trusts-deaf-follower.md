# `replace` left saved entries on one disk

## Found by

A check of replicas.

## How it showed

With one follower cut off and 20 entries behind, an unforced `replace` shut out the other.

## Cause

The command trusted the role `follower`, which never lapsed.

## Fix

A follower counts as caught up only while it has lately held all that a leader committed, and that leader hears it (`Currency`). Otherwise its role is `catching_up`.

## Test

`LapseTest.aDeafFollowerLapses`.
