# A newer release's `restart` destroyed the jar that could replay the logs

## Found by

A check of upgrades.

## How it showed

After a checkout was rebuilt, `restart` left a replica dead, and `upgrade --from DIR/tidewater.jar` failed, because that was now the new jar.

## Cause

The launcher overwrote the folder's jar at any launch. Only `up` checked the release first.

## Fix

The launcher never replaces the jar while any process has old data, and `restart` refuses before it kills anything. The jar is replaced in one step, and only if it differs.

## Test

`SoundProcessesTest.anotherReleasesRestartKillsNothing`.
