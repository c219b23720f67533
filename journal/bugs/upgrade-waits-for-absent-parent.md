# An upgrade stops a custodian whose parent is down

## Found by

A tester, in both runs of `console3/leave-trusts-level-before-notice`.

## How it showed

The depository was paused, and a custodian was upgraded from 0.5.0. It then refused every read and write until the depository was back, and `upgrade` waited past its `--wait`.

## Why it is open

The cause is not confirmed. The switch probably counts as a restart of the whole group, which needs the referee. It has not been tried with 0.6.0 as the new release, and has no test.
