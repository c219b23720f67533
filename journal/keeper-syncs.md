# A keeper that syncs before it answers

## The problem

A keeper answered from memory, so its crash beside the loss of the replicas' disks [lost confirmed work](bugs/keeper-answers-from-memory.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Sync each ledger's own file | It holds only committed entries, and a leader needs its answer before the keeper hears of the commit. A keeper of 667 ledgers would also sync 667 files a round |
| Let only clients wait, until the entry is committed and synced there | Three exchanges in a row for each write, and the same 667 syncs |
| **One shared log, synced on a thread of its own** | Chosen. One sync serves every ledger, and runs beside the followers' syncs |

Each entry goes to that log as it arrives, and to its run's files once it is committed, as before. After a crash a run takes from the log whatever its files lack.
Every 8 MiB the log begins a new file with the entries that are still uncommitted. The old file goes once the runs' files are synced.

A leader gives up a keeper that is silent for 200 ms, and a sync can take longer. So while a sync lasts, the keeper answers a repeated question with no more than that the run is open. After 500 ms it stops, and its ledgers go on uncovered. No frame changed.

## What it costs

The keeper writes each entry twice, and its disk must be about as quick as a follower's. A hung disk stalls a ledger for 0.7 s, and for 1.1 s in a test where the referee had the same keeper. The cost under load has not been measured.
