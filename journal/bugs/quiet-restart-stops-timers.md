# A quiet ledger's timers stop if it restarts with its parents down

## Found by

A check of the second fixes to marks and clocks, in one run.

## How it showed

A funded, dated internal transfer expired. Its ledger had logged nothing for a minute, and restarted whole while its parents were down. All clocks were right, and no timer ran.
With a recent log the timers ran, and the transfer expired all the same, perhaps because [the ledger waited for its parents](restart-needs-parents.md). So only the stopped timers are shown to be this bug's.

## Cause

After a start the log [takes no leap](clocks-stay-ahead.md) that no neighbour bears out. The leap was measured from the last entry, and a leaf has no child to ask.

## Fix

While a timer is set and the log is quiet, each replica saves the agreed time on its disk every 15 s (`LogClock.saveIfQuiet`). If no parent has contradicted them within 1 s, clocks within a minute of that time are followed.

A follower saves only as it hears its leader. At first it saved in any turn, and with syncs of 900 ms that put a third sync before an election's two (`FailoversInTurnTest`).

Two other ways were weighed. An entry every 15 s would put a wrong time into a log that quiet would have spared. Going on from the last entry by the monotonic clock would backdate entries, so a transfer could be booked after its deadline.

After an outage of over 45 to 60 s with no neighbour there, timers still wait. The disks, clocks and silence are then those of a quick restart with [clocks that are ahead](clocks-stay-ahead.md).
No client is served meanwhile and no neighbour hears the ledger. It starts no new work while it [waits for its parents](restart-needs-parents.md), which is why the transfer expired either way.

## Test

`RestartTimeTest`. `KnownIssuesTest.timersGoOnAfterALongOutageThoughNoNeighbourAnswers`, in `replica`, shows what is left, and is expected to fail.

## Cost

A quiet replica with a timer set writes and syncs one page every 15 s. The write-ahead log has a fifth kind of record.
