# The bytes that a trade writes

**Decision: change nothing yet.** A trade logs 9 KB at its replicas, and `full` writes 31 KB at 36,000 a second. About 9 KB of that is paid only until each host's log has first filled. An aim of 10 KB is below what three replicas, a keeper and the history must write.

## Where they go

Writes were counted by kind of file, on `eighth` by name, on four cores. That run was overloaded and settled few trades, so only the ratios to the bytes logged are used. The history's figure is [an earlier measurement](syncing-beside-the-loop.md).

| Kind | For each byte logged | KB a trade | Could it go? |
|---|---|---|---|
| The replicas' logs | 1 | 9 | Only with shorter messages. Institutions log about a third of it, custodians and banks nearly half, and the roots a fifth |
| Padding to whole pages | 0.1 to 0.2 when batches are large | 1.5 | It shrinks as batches grow |
| New segments, first written blank | About 1 | 9 | It ends when a host's log reaches its budget of 128 to 512 MiB, and stays ended after a restart |
| The keeper's shared log | 0.35 | 3 | Only if a run were read from that log, and had no files of its own |
| The keeper's files for each run | 0.33 | 3 | No |
| History | | 2.6 | No |
| Snapshots | 0.1 | 1 | With a longer log |

The rows add up to 29 KB. A run of `bench` starts on empty disks, and a minute at 30,000 a second logs about 300 MB at each host. So much of such a run pays for blank segments. A network that has run for a day should write about 20 KB, which was not measured.

## Not built

| Idea | Why not |
|---|---|
| Append to a new segment, with no blanks | Each sync would wait for the file system's journal. A torn append also looks like damage, so after a power cut every replica would doubt its disk |
| Fill the whole budget with blanks at the first start | It would move those bytes out of a benchmark's minute, and save a real network nothing |
| A keeper with only its shared log | It would save a seventh. Runs are trimmed at different times, so that log would need compacting |
