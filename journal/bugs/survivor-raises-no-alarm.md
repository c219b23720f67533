# A ledger with no majority raised no alarm for its overdue locks

## Found by

A check of the fixes to time and funds, by reading. A test then showed it.

## How it showed

With two replicas of three down, the third logged no alarm, and `TidewaterOverdueLocks` did not fire.

## Cause

Both skip a replica that is catching up, whose old locks would all look overdue. Since [stuck-follower-looks-well](stuck-follower-looks-well.md), one with no leader counts as that.

## Fix

A replica that has caught up once logs its alarms while it knows no leader. The alert also fires when no replica of the ledger is caught up.

## Test

`AlarmLogTest`, and a case in `alerts.test.yml`.
