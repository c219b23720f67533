# A replica that starts early blocks an upgrade

## Found by

A tester of rolling upgrades, on real processes of `f7c1955e`.

## How it showed

A replica had lost its disk, and was started by the new release. `upgrade` took the switch for done, and waited until it timed out.

## Cause

`GroupSwitch` took any one replica under the new rules as proof that the switch had been logged.

## Fix

That now takes a majority, or a replica that is switching. If the upgrade still times out, as with two such replicas, it names them and says what to do.

## Test

`.ci/check-roll` starts one replica early, and demands that all three end under the new rules.
