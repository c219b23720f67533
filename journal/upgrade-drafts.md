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
