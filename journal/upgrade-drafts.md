# Upgrading from copies

## The problem

`upgrade` needs a ledger's logs in one place, so it works on copies. The runbook then mirrored its result over the originals. Six ways were shown to lose acknowledged writes so, one with no fault at all.
The command cannot know whether a copy is current. Only the machine that holds the original can.

## Options

| Option | Why not |
|---|---|
| `rsync --checksum`, and warnings | It mends one of the six |
| Seal each stopped replica, and count only sealed copies | The old releases ignore a seal, and would run on |
| A draft that replaces only files with its source's digest | A replica whose machine was away has no digest, and could never take one |
| The same, but such a replica takes any draft | If a counted disk had gone back in time, the absent one holds the only copy of a write |
| A draft replaces any log that is not ahead of it | A rehearsal's draft from a test network would pass, and a damaged log can name entries that nobody can replay |
| **The digest for a counted log, and the position for any other** | Chosen |

So no replica ever gives up a log for a snapshot that is behind it, whichever run of `upgrade` each draft came from. After a stop a replica waits for all its peers, so one refusal holds the whole ledger until the operator has gathered again.
Reading positions needs the old segment formats, but not the old rules: `DiskSurvey` applies nothing.

## Reruns

The first design finished an interrupted run from its drafts, and that was itself one of the six. Now a run puts back every folder that has logged nothing since, and starts over. The same step mends the case where one replica took a draft and the others refused theirs.

`upgrade` cannot tell copies from originals, so it always adopts in place and also leaves the draft. A node deletes its draft once it has it.

## Ledgers that 0.2.0 could not replay

Three bugs of 0.2.0 exhausted a replica's heap again at every start. The replayer may use 70% of the machine's memory, so it gets past such an entry. We stopped a ledger by each, on a heap of 364 MiB and a limit of 120, and upgraded it.
Each then took writes in that same heap, gave a backup, and came back from another kill. This was one run of each, and no test repeats it.

| Stopped by | Counted afterwards | Found afterwards |
|---|---|---|
| 4,000 cancels of 50 blocks | 0.4 MiB | No instruction open |
| Funding 300 blocks with a priority | 99 MiB | All 300 open |
| Holdings five levels deep | 70 MiB | 3,050 transfers settled, 38 open |
