# A leader that had been down stops the timers after a short restart

## Found by

A check of the fix to [quiet restarts](quiet-restart-stops-timers.md).

## How it showed

A quiet ledger's preferred leader was down for 70 s. Then all three replicas restarted within 5 s, while the roots were down. An instruction was still open 10 s past its deadline.

## Cause

The replica that came back had a level log, and was elected. It judged its clocks by the time on its own disk, which was old, though both peers' disks had a recent one.

## Fix

A greeting carries the time that its sender has saved, and a leader goes by the latest.

## Test

`RestartTimeTest.theyDoUnderALeaderThatHadBeenDownForLonger`.

## Cost

Eight bytes in each greeting between replicas.
