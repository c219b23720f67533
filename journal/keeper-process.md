# The keeper as a process

## The problem

The keeper's protocol says what a keeper must hold and when a ledger may trust it. An operator needs more: a process that exists without being asked for,
a key that survives the disaster, and one command at three in the morning. Before this, a custodian that lost its disks five seconds after a backup never served again.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a replica reach it? | As one more host of the peer network | A two-way connection of its own would need no open port at the replicas, but also its own redialling, receipts, limits and cards. Sharing them, a card that replaces a ledger's machines shuts the old ones out at the keeper with no new code |
| Who signs its certificate? | An authority that signs only that one, and whose key is thrown away | The operator's. Any certificate of an operator can speak for any of its hosts, so the keeper could have posed as a replica and asked for a copy in clear |
| Where are the key and the keeper's address? | `ledger-keys.json` and `kept-by.json`, beside `node.json` | In `node.json`. An upgrade has the *old* release read that file, and it refuses a setting that it does not know. For the same reason `network.json` does not list keepers |
| What is a nonce? | A count, under a key that each sealer derives from a random salt. It costs 40 bytes an entry | Term and index cost nothing, but a ledger that goes back to a snapshot writes other entries at the same positions. Random 96-bit nonces under one key last for 2^32 entries, which is 25 days at 2,000 a second |
| How is a backup encrypted? | As an envelope around the old stream, with checksums outside | Inside the backup's blocks. `backup` and `restore --check` run where there is no key, and must still tell a whole file from a damaged one |
| Where does a restore run? | In the new replicas, as they start on empty disks | In the command. The books would pass through the operator's machine, and there would be two ways to load them. So `recover` only issues a card and watches |
| How many keepers? | One for each operator, and one for all on a local network | One for each machine is fewer processes, but a keeper sees when an institution's entries come |

## Writing behind

This is 0.4.0. A keeper now also [syncs a shared log](keeper-syncs.md) before it answers.

The loop only adds a record to a list. A second thread writes each 200 ms, or after 4 MiB, and syncs the four files that have waited longest.
One operator's files are thus all synced in each round. A rig's keeper of 667 ledgers takes half a minute to get round, where syncing all each second would add 667 syncs a second
to the disk that the replicas' logs wait for. That is safe, since a run that was open at a crash counts as broken anyway. Only a stop and a deletion need everything synced, and they wait for it.

A head with only a length and a checksum cannot tell a torn end from damage in the middle, and cutting the file there would throw away the only copy of all that follows.
So each head has the record's number and a checksum of its own, and a start slides past damage to the next sound one.

## Wrong guesses

- **That the operator's folder holds the processes' settings.** On a local network `nodes/` *is* the machines, so a true wipe took `node.json` too. There is now a spare copy in `authorities/`.
- **That replaced machines would halt when they heard of it.** Nobody told them: every neighbour hung up and dialled the new addresses, so they stayed up and looked healthy. The card now goes down each of their connections before it is closed. A machine with no connection at that moment still does not hear.
- **That an obstacle in a replica's status is current.** After the keeper's disk had been mended, `recover` failed again on the replicas' last failure. It now waits for ten seconds of the same answer.
- **That a halted ledger should be recovered onto new machines.** Its own disks may hold more than the keeper does, so `recover` leaves it in place.

## Figures

`bench --wipe`, one run each, recorded at `9b6349ff`. The time runs from the kill until the ledger is covered and serves a fresh read, and includes starting three JVMs. Every run passed its checks, and settled all of the ideal count.

| Workload | Machine | Wiped | Back in |
|---|---|---|---|
| `full`, 5,000 a second | 32 idle cores | The largest custodian | 11.0 s, with nobody told late |
| `full` | The same | The cash root | 9.3 s, with nobody told late |
| `small`, 500 a second | 8 cores of a busy machine | A custodian | 11.1 s |
| `small` | The same | The cash root | 10.2 s |

One keeper, with one loop, covered all 667 ledgers of `full`. With `--faults 1` the servers took 4.35 ms of processor time a trade, against 3.92 at `92ed2d29`, and the wait's median and p99 were 182 and 737 ms, against 209 and 748.
That is one run of each, the earlier on a noisier host, and other changes lie between them. So the keeper costs at most about a tenth more processor time, and no wait that this could show.

## Left undone

- A base has no cards. If a ledger and its neighbour have both moved every machine, neither knows the other's addresses, and an operator must pass `--neighbour-card`.
- When the cash root is lost with other ledgers, none of them can be proved, although all were covered. With both roots and an institution lost at once, the cash root came back, and the other two then waited for each other until an operator should excuse one. Nothing was served wrongly.
- `bench --wipe` has not been run at 5,000 a second for a fund, an institution, a bank or the depository.
- A keeper has one loop, no metrics of its own, and reads a restore's records on that loop. It reads all its files through at a start.
- A keeper's certificate lasts ten years, and the only way to change it is `replace --keeper`, with a restart of each replica in turn.
- A ledger key cannot be changed.
- The keeper does not hold the release's jar, so a recovery needs the release that the ledger ran.

## Placing and running one

| Command | Places |
|---|---|
| `up`, `demo`, `bench` | One keeper for the whole local network, or for each operator of a packed one, and starts it |
| `provision` | One for each operator, on a machine with none of its replicas, in the [near site](../docs/operate/operations.md#separate-machines) that does not lead unless another has fewer of them. It warns if there is no such machine. `host start` starts it |
| `join` | One, at `--keeper` |
| `upgrade --dir` | The same, for a network that had none |
| `replace --keeper` | A new one for a ledger, or its first |

- Every commit waits for the keeper, so put it no further from the leader than the nearest follower is. It and the replicas dial each other, on the peer ports.
- It has no ledger key, and its certificate is from an authority of its own, so it cannot read the books or pose as a replica. It does see the sizes and times of entries, so an institution should run its own.
- Its heap is 128 or 512 MiB, from the fifth of a machine's memory that the nodes leave. Its disk holds a copy of the books and the recent log, and it deletes what a later copy has made needless.
- It acknowledges from memory and writes within a second. **Stop it with SIGTERM**, after its ledger if both are to stop. After any other end it cannot vouch for what it holds, until its ledger is covered again.
- It exits with status 70 if its disk fails or any of its files is deleted, moved or replaced.

Run one by hand with `tidewater keeper --config FOLDER/keeper.json`. That file has its `address`, where to `listen`, its `dataDirectory`, and the `operators` and `ledgers` that it serves. Each replica finds it through `kept-by.json`, which is read at a start.
